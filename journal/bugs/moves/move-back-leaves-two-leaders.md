# After a move back, both Leaders could count reports

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** One straggler at the Leader that was left spoiled the other's batch.
- **Cause.** A Leader that showed a newer token cleared the successor, instead of becoming it.
- **Fix.** `TakeOverByToken` makes it the successor from the next bucket on. Its token still tells its jobs apart before
  they name it.
- **Cost.** The bucket of the switch still mismatches if both Leaders have reports of it. Other software makes no status
  exchange, so it shuts nobody out.
- **Test.** `tests/cases/moves/move-back-leaves-two-leaders`.
