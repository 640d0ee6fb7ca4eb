# A node refused uploads for a start that had been lifted

Found by a model tester, working on tasks. Uploads just after `task start --never-ran-elsewhere`, through another node,
were refused for good.

**Cause.** Only an unknown or closed key made the node read control before it refused.

**Fix.** Every refusal that a command can undo now needs a fresh read: a key, a start, the Helper's end or report age,
and a length while the task can still be repaired. The task is also looked up again once the body has arrived.

**Cost.** Such a refusal takes up to 100 ms longer, and is a 503 while control cannot be read.

**Test.** `starts::a_node_that_has_not_heard_of_a_lifted_start_refuses_no_upload_for_it` in the simulator.
