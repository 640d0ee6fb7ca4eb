# Open: a million terms pass for a use of `recover`

**Found** by a model, by reading, and shown by sending two replicas a leader of term 2^20 - 1. After their next election the group counted as forced once.

**Cause.** `recover` raises the term by 2^20, and the count of its uses is the term divided by that. A cluster takes a rise of that count for a rollback, and marks results as incomplete. No report
is lost. An election takes about two terms and at least half a second, so it needs three days of nothing but elections, or a month of a leader that crashes every ten seconds.

| Weighed | Why not |
|---|---|
| A larger leap | Stored terms, witnesses and the partner's memory already have this one, and a term past 2^20 would mean two things. |
| Refuse to cross the line | The group would then need `recover`, which marks the same results. |
| Jump to a range with wider steps just before the line | It can work, with a new format. But a forced log must outrank every other, and `recover` on a replica from before the jump would not know of it. Not built. |

**Test.** `a_million_terms_do_not_pass_for_the_last_resort` is expected to fail.
