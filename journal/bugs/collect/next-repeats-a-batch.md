# Overlapping runs of `--next` each printed the same batch

Found by a model tester, on release 0.6.0.

**How it showed.** Three runs waited for batch 1, and all printed it.

**Cause.** Nothing was locked between reading the next number and storing its result.

**Fix.** A run holds the lock that followers use, and another is refused after eight seconds.

**Cost.** None.

**Test.** `tests/cases/collect/next-repeats-a-batch`.
