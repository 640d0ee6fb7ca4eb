# A follower hung at a task that the Helper had forgotten

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** A task was launched after the Helper's backup, and had ended or left the task file. Its last bucket was neither
  released nor called lost.
- **Cause.** The Leader learned what a Helper had lost only once the task was launched there again, which an ended one never is.
- **Fix.** When the Helper says under its MAC that it lacks a confirmed task, and does not know the task's ID either, the Leader calls
  its counted buckets lost. That waits while the Helper's disks may be old copies. Launching the task again unasked was rejected: the
  Helper's policy or room may refuse it, and the follower would hang as before.
- **Left.** A task without an agreement has no such MAC once its Helper has forgotten it, so it waits until that accepts its offer
  again.
- **Test.** The simulator's `rollbacks`, with the life `ForgottenAndEnded`.
