# A follower lost a batch that its own search had closed at a Janus Leader

**Found by** a model tester of clients, with an unmodified Janus 0.7.135.

**How it showed.** A follower [searched for the first hour that had not expired](follower-hangs-on-foreign-expiry.md). Janus finished the batch that it asked for. In the 13 s before the follower
went on, that batch's empty first hour expired, and Janus never showed the result again.

**Cause.** At another Leader every request stands, but the search kept only the interval, and threw the result away.

**Fix.** The follower sees that request through like any other, and keeps its result in the position file until it has confirmed the hours before it.
A first version kept it in memory, and waited only 12 s. A second model tester lost the batch by a restart, and by a slow Janus.

**A fault in the fix.** That tester also had the hidden hour released after all. The follower then aborted at the kept batch, since it printed that without having saved its request.

**A second fault.** A third model tester read that the kept batch went on serving as proof that polls get through. After an earlier hour had been printed, a second spell of 404s so had the follower skip a live hour.
Printing now drops the kept batch, which is then not near the expiry, and a later gap is confirmed afresh. The case `follower-after-a-spell-of-404s --twice` shows it.

**What remains (open).** Janus hides a batch whose first hour expires before the result has been fetched, from any collector. The case `follower-at-a-moving-expiry --late` is expected to fail.

**What was turned down.** A search that closes no batch near the edge. Only a request that is large enough shows whether its start is hidden, and the first that is not closes its batch.
Searching from the latest start would avoid the edge, but would always skip the short hours before that start, although they have not expired.

**Cost.** If the Leader does not finish that batch, the hidden hours are named as skipped only after twice `--timeout`, and not before the bucket after the batch has ended. That took 24 s before, so the case `follower-behind-a-foreign-expiry` now gives `--timeout 12s`, and its old run is expected to fail, with `--usual-timeout`. The position file holds one batch's totals for a while.

**Tests.** The cases `follower-at-a-moving-expiry`, also with `--restart` and `--slow`, and `follower-after-a-spell-of-404s`. The unit test
`a_batch_that_is_kept_ahead_outlasts_restarts_until_it_has_been_printed`.
