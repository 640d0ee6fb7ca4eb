# Forgotten IDs stayed on disk while they were a small part of a file

**Found by** a model tester, working on months of use.

**How it showed.** A tenth of some reports were six days late, so their IDs were forgotten first. Two days later all six nodes still had them.

**Cause.** A file is rewritten a day after its first expiry, but a cohort's number is no time. Forgotten cohorts were dropped only once they
were an eighth of a sample.

**Fix.** A file that is 23 hours old is also rewritten if any cohort within its range has been forgotten since it was written. After a
restart, its age goes by when it was last modified.

**Cost.** A file is rewritten at most once a day for this, and may be once for nothing after a restart.

**Test.** `cohorts::a_cohort_that_is_a_small_part_of_its_file_leaves_within_a_day_and_the_file_is_rewritten_once`.
