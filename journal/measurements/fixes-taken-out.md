# What the checkers find with a fix taken out

A model put a switch before some fixes of each cause that 0.6.0's bugs had in common, and ran the simulator with one off at a time.

**The seeds that existed found none.** The 40 of `story_of_options` passed with each of 14 switches, which cover every row below but
that of selected batches, whose switch came later. They restore a cluster before its traffic, never lose a key or have a launch
refused, and excuse any batch that has an expired report. So `crates/lab/tests/sim/stories.rs` was added.

Each seed below was seen to fail with the fix out, and to pass with it in. Seeds 0 to 11 were tried, and up to 39 for selected
batches. A seed tells another story whenever the draws change.

| Cause | Fix taken out | Story | Seeds | Failure |
|---|---|---|---|---|
| Unproven time | [A Helper releases by proven time](../bugs/clocks/fast-helper-releases-twice.md) | `a_helper_that_is_lost_at_work…` | 0, 9 | A bucket is released twice |
| What a restore has lost | [The five minutes' lead](../bugs/restore/restore-strands-a-bucket-that-was-ahead.md) | The same | 2, 3, 5, 6, 8, 10, 11 | A bucket is left open without its sums |
| | [A partner that the backup has not heard](../bugs/restore/first-backup-loses-the-open-bucket.md) | `a_restored_helper_counts_what_waited_for_it…` | 2 to 6, 9, 11 | The bucket of the loss is closed |
| A selected batch's places and date | [Places are settled when a job ends](../bugs/batches/junk-expires-a-sized-batch.md) | `reports_that_come_after_an_expiry…` | 14, 25, 27 | New reports get no result |
| Guessing at lost keys | A silent address has no say | `no_acknowledged_report_is_rejected…` | 0 to 2, 5, 7 to 10 | An acknowledged report is rejected |
| | [Keys are tested under later drafts](../bugs/keys/lost-key-burns-a-later-drafts-backlog.md) | The same | 0, 1, 4 to 8, 10 | The same |
| Each way of adding a task has its own checks | [A trial applies the real command](../bugs/tasks/apply-prunes-and-then-refuses.md) | `a_launch_does_what_its_trial_said…` | 1, 5, 7, 10, 11 | The trial passes, and the launch is refused |
| A fixed timeout | A review's timeout doubles | `no_acknowledged_report_is_rejected…` | 3 to 7, 9 to 11 | An acknowledged report is rejected |
| | [A long job gets twice its time](../bugs/partners/slow-helper-never-finishes-a-large-job.md) | `a_job_ends_however_long…` | 6 to 8 | Reports stay pending |

The last story first allowed only the usual 900 s, and seed 6 failed with the fix in: the timeout was still doubling, at each of
three addresses. It now allows six times the Helper's delay on top. The story of a lost key also found
[a new bug](../bugs/keys/refusing-address-hides-a-slow-helpers-key.md).

**A missing or unreadable file** needs real files. The simulator replaces Raft and the disks, and the recovery model shares no code
with the product, so neither runs a line of those fixes. Cases such as `unreadable-witness-counts-as-none` do. The model shows only
the harm: without the clause `CountWitness`, the search in `one_witness_keeps_three_old_disks…` loses a commit. So did a random walk,
but that proves nothing, since the same walk [lost one with every clause in](../bugs/recovery/two-old-disks-undo-an-unsynced-commit.md).

## Still found by no seed or walk

- No story has a restore on fast clocks, a bundle that freezes a task, the limit on a launch's sums, or a disputed clock beside a
  selected batch. Their switches were tried only on the earlier seeds.
- The story of expiries passed while the Helper dated a batch by a dropped report. With the tally's archive off too, it failed in no
  further seed.
- The long walks with absences passed without `RecallOnlyIfFurthest`. Only the scripted search finds
  [that bug](../bugs/replication/recall-undoes-a-commit.md).
