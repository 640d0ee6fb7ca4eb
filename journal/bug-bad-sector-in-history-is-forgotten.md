# Open: bad sector in history is forgotten

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A bad sector in history fails `backup`, and is then forgotten.

**Cause.** `env/history/reads.rs:65`

**Fix.** None has been tried yet.

**Test.** `tests/cases/bad-sector-in-history-is-forgotten`, expected to fail.
