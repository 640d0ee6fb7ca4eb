# Just after `task end`, uploads were refused as `batch_collected`

**Found by** a model tester who checked a record against the promises.

**How it showed.** About half of the uploads that reached another node within a second of the end got that reason, in the reply and in the ledger,
although no batch had been asked for.

**Cause.** That node's cache had not heard of the end, so the lane refused, and a lane gives an ended task's buckets as sealed.

**Fix.** When a lane finds a bucket sealed that the cache calls open, the node reads control before it names the reason (`Uploads::wait_for`). If
control does not answer in 2 s, the reason is as before. A new state in the lane's reply would have needed a new command.

**Cost.** The replies of an entry that races a seal or an end wait for one read of control.

**Test.** The case `ended-task-says-collected`.
