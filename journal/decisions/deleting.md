# Deleting tasks and results

**Problem.** Nothing could be deleted. And a task that came back with its ID could release its buckets again.

- **A deleted task leaves a row in a table that every node follows.** Keeping it on control's disk alone would save a few hundred bytes
  a node, but `task apply --dry-run`, the bill and each group's leader would all need queries of their own.
- **Groups hear of it as a task whose buckets have all expired,** with the last revision. So expiry's code frees the queues and sums, and a
  group can tell a recovered control what it has forgotten.
- **Counts stay for 120 days.** One sum in the deleted task's row could not be billed by month, and would have to be read from every shard
  before the deletion.
- **A Helper's deletion only ends the task at the Leader.** Otherwise a Helper could destroy its customer's results.
- **`keep_results` counts from the release, by control's own age.** Counting from a batch's end would delete a late result before its
  collector had it. The watermark runs ten times too fast after a stop.
- **A deleted result is the obstacle `collected` with the status 410,** which also gives its edges.

It added about 880 lines to the product, and deleted about 120.
