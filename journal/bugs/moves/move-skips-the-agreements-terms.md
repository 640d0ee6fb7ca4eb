# A move skipped the agreement's terms (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `task move` checks neither the agreement's collectors nor its limits.

**Cause.** A move does not share the checks of a launch.

**Fix.** None has been tried yet.

**Test.** `tests/cases/moves/move-skips-the-agreements-terms`, expected to fail.

**Later.** [It was fixed](move-skips-the-terms.md), and the case passes.
