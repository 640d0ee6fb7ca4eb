# Ended and withdrawn tasks acknowledged uploads

Found by a model tester, working on jobs. After an outage, a task that was ended or withdrawn took uploads for ten
minutes. A tester working on tasks saw the same for a bulk upload that was under way. A withdrawn task then dropped
those reports.

**Cause.** An end was only a time, and uploads get the benefit of any doubt about the time. The task was also looked up
before the body was read.

**Fix.** The task is looked up again after the body. From format 5, an immediate end and a withdrawal set a flag among
the task's closed buckets, and the lanes apply it. So a node that was paused, or is cut off from control, cannot store
an upload either. `task withdraw` waits for every lane to apply the flag before it looks at the ledger, in place of a
wait of three seconds. The flag is the top bit of the buckets' revision, which keeps one layout for every format's
lanes.

**Not taken.** Sealing every bucket would need no flag, but the ledger would then call buckets sealed that are in no
batch.

**Cost.** None. An end with `--after` still goes by the time, so after an outage it may take reports late. Those count.

**Test.** `ending::a_task_that_is_ended_or_withdrawn_just_after_an_outage_takes_no_upload` and
`a_node_that_has_not_heard_of_a_withdrawal_stores_no_upload` in the simulator.
