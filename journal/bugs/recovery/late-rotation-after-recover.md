# After `recover control`, a late token rotation locked its user out

**Found by** a model tester, who tried to break the last repairs. A rotation was held up, interrupted and run again. Then the
first call arrived and won, so the token in the operator's file got 401 after the overlap.

**Cause.** [The guard against that](../keys/late-rotation-locks-out.md) recorded an index of the log, and compared it with a
version of the metadata. After a recovery the version also holds an era, so the guard never held.

**Fix.** It records the version (`state/src/control/tokens.rs`). Every other use of a version compares it only with
versions. The same guard was also lost when a repair gave a Helper's task a new key, and now moves with the task.

**Cost.** None.

**Test.** The case `late-rotation-after-recover`, and the two tests `a_late_rotation_is_refused_after_…` in
`crates/state/tests/machines/tokens.rs`.
