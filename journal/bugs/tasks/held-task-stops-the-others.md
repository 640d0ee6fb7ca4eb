# A task whose link was down stopped the others

Found by a model tester, who tried to break a fix. Its report:

Kind: hang. Another trigger for REP8, which is claimed fixed. By reading, 0960c3c2 reopened it. Found by break-last on 99799afa.

Promise: UP9, and the changelog's fix of "A paused task stopped other uploads".

Seen: two tasks have one Helper. One's link is down, and its reports take 30 to 49 of 80 MB of room. The other task has nothing

pending, yet takes no upload in the 40 s watched after all load has ended. `task pause` on the held task ends that in about 10 s.

Cause: `may_hold_up_others` (crates/aggregator/src/leader/aggregation/relocate.rs:106) frees dead log only with several partners

or an operator's pause. By reading, a task that differs, waits for a lost key, or is a second partner's ended task is left out too.

A fix to try: skip the copying only while all of the partner's live tasks are in an outage.

Repeated: 2 of 2 with syncs of 2 s, and 2 of 2 with --lag=0 (no slowed sync, on a busy machine). --control passes (1 run).

**Fix.** At the reserve, and with enough dead log to free, the lane's leader asks for the Helper's keys over the other live tasks' links. If
one answers, and the Helper's clock has no alarm, this is no outage, and the backlog is copied. That does not depend on why the task is stuck.

**Cost.** One small request for each link each 2 s in such a standstill. A Helper that gives its keys and fails all jobs now costs a copy of the
backlog, as it already did with several partners.

**Test.** `tests/cases/tasks/held-task-stops-the-others`. `a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain` pins the outage.
