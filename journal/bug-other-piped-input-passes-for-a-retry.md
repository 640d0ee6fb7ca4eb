# Open: other piped input passes for a retry

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Other piped input passes for a retry. 150 of 215 lines count, with exit 0.

**Cause.** `upload/unfinished.rs:99,242`

**Fix.** None has been tried yet.

**Test.** `tests/cases/other-piped-input-passes-for-a-retry`, expected to fail.
