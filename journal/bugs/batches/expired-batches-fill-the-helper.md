# Batches that had expired at the Leader filled the Helper's limit

Found by a model tester, on release 0.6.0.

**How it showed.** New reports waited for days, since the Helper still counted those batches as uncollected.

**Cause.** The two can date a batch differently, and the Helper allowed very few batches.

**Fix.** It [limits their real sums](unfilled-batches-stop-the-helper.md) from format 7. The dates can still differ.

**Cost.** None beyond that fix's.

**Test.** `tests/cases/batches/expired-batches-fill-the-helper`.
