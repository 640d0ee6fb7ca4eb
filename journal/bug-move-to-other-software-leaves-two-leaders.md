# Open: a move on to other software does not shut the earlier Leader out

- **Found by** a model that read the code, while 0.7.0 was in the making.
- **How it shows.** During the old token's overlap, a straggler at the earlier Leader spoils the new one's batch.
- **Cause.** Other software makes no status exchange, so it never says that it has taken the task over.
- **Why it stays open.** The only sign is a job with the new token and without splitsum's headers. After a routine rotation,
  a splitsum Leader behind a proxy that strips those looks the same. To end the task on that guess would refuse its uploads.
  This was judged by reading, and not built. The guide has the operator stop the earlier Leader.
- **Test.** `tests/cases/move-to-other-software-leaves-two-leaders`, expected to fail.
