# Deleting a pruned slice took the mark off figures that lack its reports

**Found by** a model tester, on 0.8.0 and after it. An hour showed 20 of 29 reports with a mark, and without one after the deletion.

**Cause.** A slice that its file had lost was due only as far as its lines went, and a follower writes no line for its short last buckets.

**Fix.** When `task apply` drops a slice from a public file, it keeps that slice's start and end under `deleted`, which no client or collector uses. So a slice
that never had a batch is still missed too. One that has lines, and of which its file says nothing, is due from its first report until its version ends.

**Two regressions,** which a model tester found.
- A slice that was deleted before its planned end was lacked until that end. Its life now ends at the latest when the file drops it (`a_slice_that_is_deleted_before_its_planned_end_is_due_no_longer`).
- A slice of which the file says nothing was due from its version's launch, although it may be newer than the file (`a_label_that_is_newer_than_the_file_is_due_from_its_first_report`).

**Cost.** About 70 bytes of the file for each deleted slice. If 0.8.0 has dropped the slice, or the file is written afresh, later figures are marked.

**Tests.** `an_hour_that_lacks_a_slice_stays_marked_after_that_is_deleted`, the property test, and the case of this name.
