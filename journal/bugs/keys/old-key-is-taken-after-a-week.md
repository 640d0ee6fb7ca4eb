# After its first week, a Leader acknowledged reports for an earlier server's key

**Found by** a model tester, on release 0.6.0.

**How it showed.** A client held an earlier Leader's key under the ID of this one's. Eight days after the founding, its
reports were acknowledged and then rejected.

**Cause.** The Leader tried its key on an upload only for a week after its founding or a move. Clients with built-in keys
outlast any such time.

**Fix.** It always tries the key. The two dates and the week are no longer read.

**Cost.** The key exchange moves from the job to the upload, where batches are smaller. [Keys go with the
task](../../decisions/keys-go-with-the-task.md) has the figures. Every benchmark runs on a new cluster, and so already included it.

**Test.** `old-key-is-taken-after-a-week`.
