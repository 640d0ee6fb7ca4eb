# Tests that were made strict again

| Test | What it demands now |
|---|---|
| Five cases with old disks | If nothing is released, `status` says that the disks are old copies, or each node has refused to start without its witness. Any unhealthy cluster used to pass. |
| `six-pods-found-two-clusters` | Six ready pods with one key. A run whose pause came too late is a miss, and no pass. |
| `replica/thin_tests.rs` | Hosts apply and pass on a thin entry whose finisher is several appends away. Nothing covered that since `hosts/thin.rs` went. Loans of thin entries still have no test. |
| `reports_that_a_recovered_lane_lists_and_lacks_are_dropped_once_their_job_is_settled` | `log_incomplete` after a simulated `recover`, and its remedy. |
| `a_limit_that_shows_only_as_502_costs_no_more_than_a_413` | Three times the bytes. It is expected to fail: see [the attempts](../bugs/http/bulk-forgets-a-size-limit.md). The test with ten times stays, as a bound. |
| The simulator's checker | A Helper's disputed clock excuses at most a day. |

The product does not keep that last cap, so `a_helpers_clock_that_is_years_ahead_admits_no_distant_report_while_a_voter_is_down`
is expected to fail. A Helper sees the same two clocks and watermark after a long stop with one clock behind, when the later
one is right, and two tests demand that it then counts. See [the choice](../decisions/the-later-of-two-clocks.md).

## A second reading

Another model read the loosened tests against the tree. It did not run CI.

| Row | Holds | What remains |
|---|---|---|
| TST1 | In part | `cases`, `npm` and `python` still have a disk in memory, and at most 12 tests on clusters run at once. `fast-days`, `balancer` and `relay` run on a quiet machine. |
| TST2 | Yes | The strict forms for browsers and for resent bytes are known issues. The first is only "may fail". |
| TST3 | In part | The test still runs late. `paused-task-stops-the-others` covers the bug that this hid. |
| TST4 | Yes | Two strict forms are expected to fail. `triple-waits-for-stranger` still waits for rest, and `power-cut-in-a-move-needs-recover` has the move. |
| TST5 | In part | `needs_operator` still excuses some halts. The walks have the missing faults, but [still miss the recall's bug](../measurements/fixes-taken-out.md). |
| TST6 | In part | A lender's side now has a test, which fails without its `add_finishers`. No test has a borrower store a thin entry, or has one beside checkpoints. |
| TST7 | In part | A disputed clock still excuses a day, and after a storm the wait follows the watermark's lag, up to the storm's length. |
| TST8 | In part | The follower's `--usual-timeout` variant is not back. The lost inquiries are an expected failure. |
| TST9 | Yes | The test of `log_incomplete` has a simulated `recover`. |
| TST10 | In part | Three cases, two measurements and the outside check's traffic have unseeded timing. Whether the last tests of the disk's share, default `cores` and deletion can fail was not checked. |
| TST11 | No | Most `hosts` tests [can still fail when starved](../bugs/tasks/tests-that-failed-on-a-busy-machine.md). No cause is on record for the 44 uploads. |
| TST12 | Yes | |

**`machines.py` excuses one alarm while it founds a cluster.** `healthy` means no problems, so nothing else changed, and no verdict
is judged before the founding ends. A false alarm about certificates during a founding would no longer stop a case's set-up.

**`files-of-the-last-release` holds its upload still.** Its verdict and its demand that the upload ended midway are unchanged, with
more lines. A wait that timed out in silence is now an error.
