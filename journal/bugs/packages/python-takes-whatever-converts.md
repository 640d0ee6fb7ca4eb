# Python counted whatever converted to a number

**Found by** a model tester, on 0.6.0. A data frame counted as its column numbers, and 850 ms in nanoseconds as 850 million. Some
bad times and labels raised `OverflowError` or `TypeError`.

**Cause.** The binding took anything that iterates, or has `__float__`.

**Fix.** It takes built-in numbers, `Decimal`, `Fraction`, NumPy's plain numbers, and sequences or one-dimensional arrays of
those. All else raises `ValueError`.

**Cost.** Tensors, bytes and series with an index of their own must be converted by the caller.

**Test.** `tests/cases/packages/frame-counts-its-column-numbers`, `nanoseconds-count-as-milliseconds` and
`test_what_does_not_fit_is_refused_with_its_cause`.
