# Open: strangers starve bulk uploads

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Strangers that stall get most bulk uploads a 503, or all with little memory.

**Cause.** Keep memory for bodies that make progress.

**Fix.** None has been tried yet.

**Test.** `tests/cases/strangers-starve-bulk-uploads`, expected to fail.
