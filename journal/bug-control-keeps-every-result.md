# Control's memory grows with every result (open)

**Found by** a model tester.

**How it showed.** 183 MB of results took 973 MB of memory, and were rewritten each idle minute.

**Cause.** Control keeps every result in memory for good, and writes them all in each checkpoint.

**No fix was tried.** Moving results to disk needs new files in checkpoints and snapshots.

**Test.** The case `control-growth`, which is expected to fail.
