# After a Helper's restore, a Leader that restarts undoes a move back by token (tester fixc, ec11c23b)

Found by a model tester, before 0.7.0. Its report:

- **Promise.** importing.md: after a Helper's restore from before a move, a new token brings the earlier Leader back, and the first Leader to show it takes the task over.
- **How it showed.** A -> B. The Helper is restored from before that while B is down. `key rotate-peer` and `task link` move the task back, and A counts reports. B restarts with its old, overlapping token, and takes the task again. A then refuses uploads.
- **Cause (by reading).** The restored Helper has no successor, so `outrank_successor` (state/src/control/succession.rs:374) does not mark the new token as newer than a move. `has_forgotten_move` (aggregator/src/helper/status.rs:185) then believes B whatever its token.
- **How often.** 2 of 2. 26f0b409 fails too, so it is no regression.
- **Ruled out.** With a backup after the move it passes. Untested: `--overlap 0s` should avoid it, until B is given the new token.

**It stayed open in 0.7.0,** for lack of time.

**Fix.** [The hand-over](../../decisions/hand-over.md). No Leader takes a task by its own word any more.

**Test.** `tests/cases/moves/returning-leader-undoes-a-move-back`, which now moves the task that way.
