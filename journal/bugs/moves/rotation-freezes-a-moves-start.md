# A rotation froze a move's start

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** After an import ahead and `key rotate-peer`, the Helper ignored the new Leader's `task start`. Both
  Leaders counted, and one straggler made a batch `batchMismatch`.
- **Cause.** To keep a returning Leader from naming its old start, the Helper ignored every start during a token's overlap.
- **Fix.** It remembers the start with which a Leader came back, and ignores only that.
- **Cost.** None.
- **Test.** `tests/cases/moves/rotation-freezes-a-moves-start`.
