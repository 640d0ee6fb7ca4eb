# A Leader that returns to release its last batches takes the task again after a Helper's restore

Found by a model tester, before 0.7.0. Its report:

**Build:** e426fefa. **Kind:** acknowledged reports are rejected. No regression: 26f0b409 fails alike. It is a sibling of the known `returning-leader-undoes-a-move-back`, one move later.

**Promise:** docs/guides/importing.md#moving-a-task: the first Leader to show a new token leads, and "the other Leader can be given the token too, to release its last batches".

**How it showed:** the task moves from A to B, the Helper is backed up, and it moves back. A goes down, and the Helper is restored. A new token gives B the task. A returns and gets that token too. B then acknowledges 150 uploads, all are rejected as `task_expired`, and the bucket gives no total.

**Cause (by reading):** the restored Helper still has B as the successor, so B only spends the token and keeps its first start. A's later start then passes `has_forgotten_move` (crates/aggregator/src/helper/status.rs:187). A fix to try: a token that is spent after a restore outranks every forgotten move.

**How often:** 2 of 2. **Ruled out:** `--control` (a backup after the move back) gives 150.

**It stayed open in 0.7.0,** for lack of time.

**Fix.** [The hand-over](../../decisions/hand-over.md). No Leader takes a task by its own word any more, and a token belongs to the first Leader that shows it.

**Test.** `tests/cases/moves/last-batches-token-undoes-a-third-move`, which now moves the task that way.
