# Deleting a pruned slice took the mark off figures that lack its reports

**Found by** a model tester, on 0.8.0 and after it. An hour showed 20 of 29 reports with a mark, and without one after the deletion.

**Cause.** A slice that its file had lost was due only as far as its lines went, and a follower writes no line for its short last buckets.

**Fix.** When `task apply` drops a slice from a public file, it keeps that slice's start and end under `deleted`, which no client or collector uses. So a slice
that never had a batch is still missed too. One that has lines, and of which its file says nothing, is due for as long as its version.

**Cost.** About 70 bytes of the file for each deleted slice. If 0.8.0 has dropped the slice, or the file is written afresh, later figures are marked.

**Tests.** `an_hour_that_lacks_a_slice_stays_marked_after_that_is_deleted`, the property test, and the case of this name.
