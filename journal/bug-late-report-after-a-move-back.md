# Open: late report after a move back

Found by a model tester, who tried to break a fix. Its report:

Kind: loss (plain use, no fault). Mirror of `move-back-leaves-two-leaders`. Tester break-restore, commit 6e94bcb1.

Promise: B1, importing.md#moving-a-task.

After a move back by the guide, the returning Leader has no start. One late report that it takes for a bucket which the other Leader led and

has not yet released counts at the Helper, and that batch of 200 is `batchMismatch`. By reading, the bucket of the move itself is spoilt in the same way by ordinary traffic.

Cause: `task_for` (aggregator/src/helper/mod.rs:129) and `end_for` (state/src/control/handshake.rs:58) bound only the others. Nothing holds

the Leader that `TakeOverByToken` names to `successor.from`.

Repeated 2 of 2. The control passes.

**Fix.** None has been tried yet.

**Test.** `tests/cases/late-report-after-a-move-back`, expected to fail.
