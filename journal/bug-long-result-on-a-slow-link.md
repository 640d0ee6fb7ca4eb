# Open: long result on a slow link

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** `collect` never gets a result that takes over 15 s to download.

**Cause.** `client/collect.rs:605`

**Fix.** None has been tried yet.

**Test.** `tests/cases/long-result-on-a-slow-link`, expected to fail.
