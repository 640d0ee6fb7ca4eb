# `collect` does not ask early for an imported task at an older Leader (open)

**Found by** a model tester, who tried to break the fix that keeps `collect` from closing a running bucket at Janus. For an
imported task with `collect_early`, `collect` waited for the interval's end, where 0.4.0's got the result at once.

**Cause.** That fix. `wait_before_asking` (`client/src/collect.rs`) knows a splitsum Leader only by a bound task ID, or by
`splitsum-receipts` on its keys. A Leader of 0.4.0, or one behind a proxy that hides the header, shows neither.

**No fix has been tried.** The earlier fix stays, since it prevents a loss and this is a delay.

**Test.** `tests/cases/collect-early-is-never-asked`, which is expected to fail.
