# Open: rotation freezes a moves start

Found by a model tester, who tried to break a fix. Its report:

Kind: loss (plain use, no fault). Tester break-restore, commit 6e94bcb1.

Promise: B1, importing.md: the Helper "rejects the earlier Leader's reports from the new start on".

After an import ahead and `key rotate-peer` (token to the new Leader alone), the Helper ignores that Leader's `task start`. The move is brought

forward, both Leaders count, and one straggler makes the new Leader's batch `batchMismatch`.

Cause: `may_succeed` in `heed` (aggregator/src/helper/status.rs), new in these commits, is false for every Leader while `shared_tokens` has the task,

and not only for one that came back by a token. No `TakeOverByToken` happens, since the new Leader is the successor already.

Repeated 2 of 2. The control passes. With --put-off (1 of 1, its control not run), the present Leader refuses every upload from the first date on: "the task has ended".

**Fix.** None has been tried yet.

**Test.** `tests/cases/rotation-freezes-a-moves-start`, expected to fail.
