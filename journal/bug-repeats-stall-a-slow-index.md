# A flood of repeats stalls counting on a slow index (open)

**Found by** a model tester, checking [the fix for hung reads](bug-hung-reads-go-unnoticed.md).

**How it showed.** 16,000 uploads were repeated while each read of the index of report IDs took 1 ms. Counting stalled,
as it does on 0.4.0.

**Cause.** Not established.

**No fix was tried.**

**Test.** None yet.
