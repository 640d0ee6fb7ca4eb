# A rollback at the upgrade is not marked for other partners
**Found by** a model that tried to break [signed epochs](../../decisions/signed-epochs.md), before their release.

**How it showed.** Old copies of format 8 were started with the new build, and raised their format before a partner exposed them. Another partner's task
released 100 of 150 reports unmarked, while `cluster_restored` was raised. 0.8.0 marks it.

**Cause.** From format 9, only a signed beat counts for other partners, and that partner's was from format 8.

**Fix.** The raise notes each splitsum partner as unheard. If such a partner's first word shows a loss, it counts as a proof, and no other partner's is then needed.
So a partner that lies gets one more try at what format 8 always let it do.

| Option | Why not |
|---|---|
| Believe unsigned beats for some time after the raise | The honest partner may be away for longer. |
| Put off the raise until every partner has been heard | One that has gone for good would block the upgrade. |
| Reuse the wait for a partner's time | That wait also moves the date of every earlier rollback, so an upgrade would mark sound results. |

**Tests.** The case of this name, and the simulator's `only_a_partners_first_word_after_the_raise_marks_other_results_without_proof`.
