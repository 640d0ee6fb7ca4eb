# Giving the outgoing Leader the new token got its reports rejected

- **Found by** a model tester, who tried to break a fix.
- **How it showed.** After a move back, `task link` at the Leader that still had the hour cost some 4,000 of 40,100
  acknowledged reports.
- **Cause.** [That fix](../moves/late-report-after-a-move-back.md) let a Leader drop its name once its present token told it
  apart. With the other's token, its jobs passed for the other's until its next status exchange.
- **Fix.** A Leader keeps its name while any of the task's tokens would mistake it. A job without a name is not held to the
  returning Leader's absence.
- **Cost.** A returning Leader of 0.6.0 is let into the other's buckets once that one's token has lapsed.
- **Test.** `tests/cases/keys/shared-token-burns-live-reports`, also with `--at-once`.
