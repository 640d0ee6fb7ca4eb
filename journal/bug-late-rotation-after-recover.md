# After `recover control`, a late token rotation can lock its user out (open)

**Found by** a model tester, who tried to break the last repairs. A rotation was held up, interrupted and run again. Then the
first call arrived and won, so the token in the operator's file got 401 after the overlap.

**Cause.** [The guard against that](bug-late-rotation-locks-out.md) records an index of the log, and compares it with a
version of the metadata. After a recovery the version also holds an era, so the guard never holds
(`state/src/control/tokens.rs`).

**No fix has been tried.** Recording the version in place of the index should do.

**Test.** `tests/cases/late-rotation-after-recover`, which is expected to fail.
