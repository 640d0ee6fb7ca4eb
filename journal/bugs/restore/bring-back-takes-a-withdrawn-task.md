# After a restore, `task propose` put a withdrawn task's files back

- **Found by** a model, which followed a tester's lead.
- **How it showed.** A task was withdrawn and proposed afresh after the backup. After the restore, `task propose` exited with 0,
  and replaced the clients' files with the withdrawn task's.
- **Cause.** It asked whether an offer may have been forgotten only if the cluster had no task of that name.
- **Fix.** It asks whenever the cluster lacks the offer's ID, and refuses until the withdrawal is repeated.
- **The leads themselves.** `--bring-back` does use the offer's first token. If the Helper has revoked that, the task stays
  unconfirmed, with an alarm, until `task link` is repeated. By reading, it also brings back a task that was proposed and withdrawn
  after the backup, but only when asked, and with a start after the loss. The guide now says to leave both commands out.
- **Test.** `tests/cases/restore/bring-back-takes-a-withdrawn-task`, which covers the token too.
