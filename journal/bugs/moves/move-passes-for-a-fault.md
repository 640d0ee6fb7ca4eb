# Two commands took a move for a fault

- **Found by** models, while 0.7.0 was in the making.
- **How it showed.** `task link` at the outgoing Leader exited with 1, though the link worked. At the new one, the first
  `collect --next` was told that a restore had lost its batch.
- **Cause.** A Leader could not tell a move from its Helper's own end. Skipped numbers shared their message with lost batches.
- **Fix.** The check is now `move`. It fails `task check`, and gives `task link` a warning. Skipped numbers have their own message.
  They still get one 410, since the earlier Leader may have a batch under such a number.
- **Cost.** A move back with a token that the other Leader has shown first also exits with 0, and has only that warning.
- **Test.** `tests/cases/moves/move-passes-for-a-fault`.
