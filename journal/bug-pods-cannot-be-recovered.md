# Open: pods cannot be recovered

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `recover` cannot succeed under the manifest.

**Cause.** The next pod has no marks.

**Fix.** None has been tried yet.

**Test.** `tests/cases/pods-cannot-be-recovered`, expected to fail.
