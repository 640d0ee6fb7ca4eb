# Open: retry beside a stopping upload

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A piped `upload` counts twice if it is retried while the first run is still stopping.

**Cause.** Only an upload from a file is guarded against one that is running.

**Fix.** None has been tried yet.

**Test.** `tests/cases/retry-beside-a-stopping-upload`, expected to fail.
