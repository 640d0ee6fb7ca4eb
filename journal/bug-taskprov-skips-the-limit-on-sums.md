# Open: taskprov skips the limit on sums

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Taskprov skips the limit on open sums. By the journal, so does any task of up to 10,000 entries, so
anonymous uploads can take gigabytes.

**Cause.** `launches.rs:150`, `check_open_sums`

**Fix.** None has been tried yet.

**Test.** `tests/cases/taskprov-skips-the-limit-on-sums`, expected to fail.
