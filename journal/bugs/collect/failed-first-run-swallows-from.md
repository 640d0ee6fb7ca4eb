# A first run that failed made the corrected `--from` useless

**Found by** a model tester, on 0.8.0. It collected 0 of 3 reports, and exited with 0.

**Cause.** A position is stored before the first poll, which a job's ID needs, and it then outranked the options.

**Fix.** Until the Leader has answered, the options still set the start. `--last` can only move it back. `--follow` had the same mistake. `--all` says
when `--from` is not used.

**Test.** The case of this name.
