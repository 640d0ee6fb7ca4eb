# In a pod, `recover --all` could not be previewed

Found by a model tester, before 0.7.0. Its report:

Promise: recovery.md: "Without `--accept-risk` the command says what is at risk for each group".
Showed: in the survivor's container it says only "data is in use by another node: operation would block". The node is process 1, so the
operator sees the risks of `--all` only by accepting them. Naming the groups works.
Cause: src/node/recover.rs:47 pauses the node only with --accept-risk, and `stored_groups` on the next line needs the data's lock.
How often: 3 of 3. --control (node stopped) passes. Not a regression.

**Fix.** Listing the groups only reads a folder's names, so it no longer takes the lock. Forcing a group still does.

**Cost.** None.

**Test.** `tests/cases/recovery/recover-in-a-pod-has-no-preview`.
