# A start that is moved back can take in another Leader's reports

- **Found by** a model tester, who tried to break [a fix](late-confirmation-spoils-a-moves-bucket.md). It is older than that fix.
- **How it shows.** A new Leader runs `task start --at` a bucket in which the earlier one has counted 50 reports. It acknowledges
  200 more, and the bucket is `batchMismatch`.
- **Cause.** The Helper compares a start with its counts only when it first takes a Leader.
- **Why it stayed open in 0.7.0.** No time. The Helper could put the start off again, but the Leader takes uploads as soon as its own has
  changed. So `task start` would have to ask the Helper first. The guide now states the condition.
- **Fix.** [The hand-over](../../decisions/hand-over.md). A second Leader with a used token is not confirmed, and no start of its own reaches back before its edge.
- **Test.** `tests/cases/moves/earlier-start-spoils-a-moves-bucket`, which now moves the task that way.
