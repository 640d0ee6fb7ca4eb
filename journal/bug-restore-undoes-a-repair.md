# Open: restore undoes a repair

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The Helper imports a task with a mistyped `chunk_length`, and corrects that with `task repair`. Its
operator makes a backup whenever `backup_outdated` asks for one. The task runs, the Helper is lost, and the Leader takes
100 reports meanwhile. The Helper is restored from its latest backup, and the repair is repeated, as the manual says.
The waiting reports must count.

**Cause.** `control/backups.rs:120`. A new generation should also void the last test (`peer/contact.rs:216`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore-undoes-a-repair`, expected to fail.
