# A cluster that is founded again loses a new task's reports for its cached key

**Found by** a model tester, working on the operator's tools.

**How it shows.** A whole cluster is lost, and a new one takes its URL and a new task. A cache still has the lost cluster's reply from `hpke_config`. All 150 uploads through it
were acknowledged, and then rejected as `hpke_decrypt_error`, as the ledger shows.

**Cause.** Under DAP-18 one reply serves all tasks for a day, and every cluster's first key has the ID 1. The [guards for a move](../moves/moved-task-loses-cached-keys.md) went by
the task, so a new task had neither.

**Fix, for a Helper.** The first review of a task's keys starts from those that the newest other task with that `helper_url` knows (`leader/peer/keys.rs`). The new Helper is so
asked about the lost keys, the Leader refuses their IDs, and the Helper leaves them. That review waits until the Helper has accepted the task, and a second model tester lost uploads that came
earlier. Copying the keys when the task is added would not do, since only the Helper can say that they are lost. Holding them in doubt until then was not tried.

**Cost.** As after a move, such a Helper's [first key is refused for a week](new-helpers-first-key-is-refused.md), for that task.

**What was tried for a Leader.** Nothing tells a new Leader that its URL has had another. So it was made to try its key on every upload under the ID 1 in its first two days. The case
then passed, and so did the simulator's scenarios and an audit. It is not in the code, since every new cluster would then refuse undecryptable uploads, which `docs/reference/conformance.md` promises to acknowledge
and count in the ledger. Each would also pay a key exchange for each upload, which for a moved task costs about a third more. The tests of load all run on new clusters, and were not run with it.
It remains a fix, if that promise is given up.
A random first ID would only make the loss rarer, and scripts name the first key as 1.

**Tests.** The case `refounded-cluster-loses-cached-keys` passes with `--helper`, and is expected to fail without it, or with `--early` too. In the simulator,
`so_it_does_for_a_new_task_if_only_an_older_one_knew_the_earlier_helper`.

**Later.** All three runs of the case pass.
