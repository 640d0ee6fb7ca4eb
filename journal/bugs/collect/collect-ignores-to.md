# `collect --last 2h --to T` closed other hours

Found by a model tester, working on the clients.

**How it showed.** `--to` was ignored, and the last two hours were closed for good.

**Cause.** `clap` waives a required option when one that conflicts with it is present, so `--last` stood in for `--from`.

**Fix.** `--to` conflicts with `--last` and `--at`. So does `--each` with `--follow`, which ignored it and joined buckets. No
other `requires` names a member of a group.

**Cost.** Those command lines now fail.

**Test.** `options_that_would_be_ignored_and_a_wrong_authority_are_refused`.
