# Results were dated too early, and rows of CSV lost their heading

Found by model testers, on release 0.7.0.

**How it showed.** The manual's SQL dated a batch 22 hours early, since a follower had joined empty hours to it. And a follower that
was started again wrote no heading to a new file, and other columns under an old heading.

**Fix.** Every output has `reports_start` and `reports_end`, which DAP's result had always carried. A follower asks its output for
the last heading, at its start and before each batch. Before, it inferred from having a position that the heading was there.

The new columns meet files that 0.7.0 began:

| Option | Verdict |
|---|---|
| Longer rows under the old heading | The fault itself. |
| A second heading | Most readers of CSV take it for a row, so every upgrade would break them. It is kept for a change of options. |
| Refuse to start | It stops followers that have done nothing wrong. |
| Keep the file's columns | Chosen. A new file gets the new ones. |

A follower finds a half-written batch by its bytes, so new fields would also have repeated a batch that 0.7.0 had begun. Such a batch
is finished with that release's fields.

**Cost.** A follower reads its file of CSV once at each start. A pipe gets a heading at each start.

**Tests.** `restarted-follower-writes-no-heading`, and `src/clients/collect/released.rs` on files that 0.7.0 wrote.

**A lost bucket was recorded as short,** twice in one random run after a Helper's `recover`. The Leader names the first lost bucket of a joined
request, and the follower then asks for it alone. What is left of it can be below the minimum, and that refusal gave the label. The follower
now remembers the bucket that was named. A Leader below format 8 names none. The cause was found by reading, and is pinned by
`a_lost_bucket_is_recorded_as_lost_even_if_it_is_short_too`, not by that run.
