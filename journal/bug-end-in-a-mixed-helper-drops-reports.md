# Open: end in a mixed helper drops reports

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Helper is in the middle of a rolling upgrade, and its profile's first node still runs the last
release. The Leader has acknowledged reports from clocks that are 30 s fast. The Helper's operator runs the new binary's
`task end`, without `--drop-reports`. It may be refused, but every acknowledged report must count.

**Cause.** `helper/aggregation.rs:506`. Both go if 0.5.0 is no longer served, but try the same across the next upgrade.

**Fix.** None has been tried yet.

**Test.** `tests/cases/end-in-a-mixed-helper-drops-reports`, expected to fail.
