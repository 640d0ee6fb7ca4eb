# Open: old key is taken after a week

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After its first week, a new Leader acknowledges reports for an earlier server's key.

**Cause.** Always try the key.

**Fix.** None has been tried yet.

**Test.** `tests/cases/old-key-is-taken-after-a-week`, expected to fail.
