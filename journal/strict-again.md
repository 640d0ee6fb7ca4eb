# Tests that were made strict again

| Test | What it demands now |
|---|---|
| Five cases with old disks | If nothing is released, `status` says that the disks are old copies, or each node has refused to start without its witness. Any unhealthy cluster used to pass. |
| `six-pods-found-two-clusters` | Six ready pods with one key. A run whose pause came too late is a miss, and no pass. |
| `replica/thin_tests.rs` | Hosts apply and pass on a thin entry whose finisher is several appends away. Nothing covered that since `hosts/thin.rs` went. Loans of thin entries still have no test. |
| `reports_that_a_recovered_lane_lists_and_lacks_are_dropped_once_their_job_is_settled` | `log_incomplete` after a simulated `recover`, and its remedy. |
| `a_limit_that_shows_only_as_502_costs_no_more_than_a_413` | Three times the bytes. It is expected to fail: see [the attempts](bug-bulk-forgets-a-size-limit.md). The test with ten times stays, as a bound. |
| The simulator's checker | A Helper's disputed clock excuses at most a day. |

The product does not keep that last cap, so `a_helpers_clock_that_is_years_ahead_admits_no_distant_report_while_a_voter_is_down`
is expected to fail. A Helper sees the same two clocks and watermark after a long stop with one clock behind, when the later
one is right, and two tests demand that it then counts. See [the choice](the-later-of-two-clocks.md).
