# A deleted slice's values vanished from the outbox's accounts

**Found by** a model tester, in 0.8.0.

**How it showed.** A slice was deleted, and the app got a public file without it. Its value was neither accepted, queued nor refused, and stayed on
the disk in the clear.

**Cause.** A queue whose ID the file did not list passed for another task's.

**Fix.** Each slice's own public file is kept beside its queue. An unlisted slice of the same task and version is flushed by that file, and its
values are refused if the Leader does not know it either. Removing every unlisted queue was weighed, but an older copy of the app lacks the
slices that a newer one has added, and would erase their values. A slice that only 0.8.0 has opened has no such file, and is as before.

**Test.** `a_slice_that_the_file_does_not_list_is_flushed_and_its_values_are_refused_if_the_leader_lacks_it_too`, and `deleted-slice-strands-its-queue` for pages.
