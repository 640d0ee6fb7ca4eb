# Reports stayed held if a verify key was mended after the task's end

**Found by** a model tester, in the unreleased [fix for a wrong verify key](../keys/wrong-verify-key-keeps-costing.md).

**How it showed.** A Helper of other software had its key mended after the `task_interval` had ended. It would have taken the
waiting reports, but the Leader sent it neither those nor a valid test.

**Cause.** The search for the test's date counted back from the present, so every date could miss the interval. Without a
test, the last rejection stood. The search also passed over sealed buckets, and a collector may have sealed them all.

**Fix.** It counts back from the interval's end or the Helper's, if that is earlier. While reports are held, a sealed bucket
will do: its batch gets none of them until the test's verdict is on record.

**Cost.** None is known.

**Test.** `mend-after-the-interval-holds-reports`, also with `--default-age` and `--sealed`. No case has a Helper that ends first.
