# The Leader is told by its partner, or waits

**Problem.** Six open bugs of 0.5.0 had one cause. The Leader inferred what its Helper ran from six kinds of evidence, heard of starts and
ends in three ways, and acknowledged reports before it knew either. Each had a test that failed. Model-run trials also found that a Helper
of other software which lacked its key for 30 s rejected 3,000 of 3,000 waiting reports.

**Decision.** A partner's record declares its software. One authenticated exchange confirms a task, tells its start, bars repairs and agrees
on its end. The same trial now loses none of 3,000.

| Question | Taken | Not taken, and why |
|---|---|---|
| How to extend the inquiry | A rider before it, which 0.5.0 does not see | A new kind of inquiry. 0.5.0 refuses that without a MAC, just as it refuses a wrong key, so falling back would be another guess. |
| When the Helper stops taking repairs | Just before the first job | At the confirmation. Two operators who share a typo could then no longer save the waiting reports. |
| Where the valid test report goes | The year 2000, which has expired at the Leader | The bucket before the start. After a move that is the earlier Leader's last batch, which would be lost. The price is that a Helper which drops old reports shows nothing, so the trial of 100 reports stays. |
| How to shut out an earlier Leader | The new one adds its ID to the agreed token | A new token. A Helper that moves knows only the agreed one. |
| What the Leader's agreement to an end means | It has ended the task for good, in every lane | An end that can be undone. A node that is cut off from control would go on storing uploads. |
| How to guard a backlog at other software | The test of each job's date must be rejected for its proof | A test after each outage, which misses a key that is lost without one. |

**What failed.** The simulator's seeds found that an attempt whose own test had just proved the Helper to be splitsum still sent its job as to
other software, so that it could never be cancelled: 5 of 200 seeds. It now begins again. The exchange and the test job each read the Helper's
control, which delayed a task's first job by 100 ms. Only a Leader of 0.5.0 now causes the second read.

**What stays for 0.5.0,** in `v5.rs`: the Helper's greeting, `splitsum-parameters`, and the watch that a node without control keeps for the end at such
a Helper, which does not wait for agreement.

**Lines.** Of product lines, unit tests included, the partner's record added 479 and deleted 167, and the exchange added 1785 and deleted 993. We had expected
to delete more than we added. Confirmations, successors and agreed ends are new state, which the guesses did without.
