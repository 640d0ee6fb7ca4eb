# A Helper whose clocks stepped forward released a bucket early

- **Found by** a model that moved the clocks of a backed-up Helper of 0.6.0.
- **How it showed.** The running bucket was released, and again after a restore. The difference was one measurement.
- **Cause.** Both checks that bound what a lost Helper may have released went by cluster time, which follows a step at once.
- **Fix.** They leave out any step forward that is still in doubt.
- **Not enough.** A step just before a node starts [needed proven time](helper-that-boots-fast-releases-twice.md).
- **Cost.** After a stop of all its nodes, a Helper may hold the newest batches for ten minutes.
- **Test.** `tests/cases/clocks/fast-helper-releases-twice`.
