# Open: moved task loses collect early

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A proposed task with `collect_early` is moved under an agreement, and its file is applied. The Helper
then makes its first backup. By docs/guides/backups.md, `collect_early` under an agreement still lets a bucket be
collected before its end.

**Cause.** `apply.rs:187`, `helper/partner.rs:109`

**Fix.** None has been tried yet.

**Test.** `tests/cases/moved-task-loses-collect-early`, expected to fail.
