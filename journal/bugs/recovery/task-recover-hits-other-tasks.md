# `task recover` of one task dropped the reports of others

- **Found by** a model that tested 0.6.0's recovery under an agreement.
- **How it showed.** `task recover junk --drop-reports` also expired a full batch of the partner's other task.
- **Cause.** Control's command named partners, and the call turned a task into its partner.
- **Fix.** `AcceptRestoreOf` names a task. If the stop was the partner's, it first becomes a stop of each of its tasks. Before
  format 7, the call is refused if it would touch another task.
- **Cost.** A new command in format 7.
- **Test.** `tests/cases/recovery/task-recover-hits-other-tasks`.
