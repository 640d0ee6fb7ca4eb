# A deleted label dropped out of past figures

**Found by** a model tester, on 0.8.0. After the next `task apply`, a saved hour went from 6 reports to 3, with no mark.

**Cause.** The public file lists only the slices that the cluster holds, and lines of any other were left out.

**Fix.** A slice's ID is a hash of its parameters, so a line proves by itself that it is of the file's version. It is added.

**Test.** `a_label_that_has_ended_is_due_no_longer_and_its_batches_count_after_it_is_deleted`.
