# Open: a start that is moved back can take in another Leader's reports

- **Found by** a model tester, who tried to break [a fix](bug-late-confirmation-spoils-a-moves-bucket.md). It is older than that fix.
- **How it shows.** A new Leader runs `task start --at` a bucket in which the earlier one has counted 50 reports. It acknowledges
  200 more, and the bucket is `batchMismatch`.
- **Cause.** The Helper compares a start with its counts only when it first takes a Leader.
- **Why it stays open.** No time. The Helper could put the start off again, but the Leader takes uploads as soon as its own has
  changed. So `task start` would have to ask the Helper first. The guide now states the condition.
- **Test.** `tests/cases/earlier-start-spoils-a-moves-bucket`, expected to fail.
