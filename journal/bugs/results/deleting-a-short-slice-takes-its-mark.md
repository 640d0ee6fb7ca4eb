# Deleting a pruned slice takes the mark off figures that lack its reports

**Found by** a model tester, on 0.8.0 and after it. An hour showed 20 of 29 reports with a mark, and without one after the deletion.

**Cause.** A slice that its file has lost is due only as far as its lines go, and a follower writes no line for its short last buckets.

**Open.** No fix has been tried. The slice's end must outlive it, in the public file or in a line. Without that, every later figure would be marked for ever.

**Test.** `an_hour_that_lacks_a_slice_stays_marked_after_that_is_deleted`, which is expected to fail.
