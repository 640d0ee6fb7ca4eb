# Open: lossless recover stops sized task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a `recover` that lost nothing, and `task recover`, no batch begins for five minutes, with no
alarm. `--next` gets a false 410.

**Cause.** Not known.

**Fix.** None has been tried yet.

**Test.** `tests/cases/lossless-recover-stops-sized-task`, expected to fail.
