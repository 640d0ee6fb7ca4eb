# A batch with many sums on disk was never released

**Found** by a model, as a tester of release 0.8.0.

**How it showed.** Each shard of a Helper had 130 MB of one batch's sums on a disk that gave 15 MB a second. The batch had no result, and another task's reports were no longer counted.

**Cause.** One query read every cold sum of the interval. Its caller gave up after 5 s and asked again, while the first still ran, on the threads that every shard needs to apply its entries.

**Fix.** From format 9, a group stops once it has read 4 MB, and names the bucket to go on from. The caller adds the pages up. They need not be of one moment, as the groups' parts never were: a page that
says that it cannot change stays as it is, and a Helper compares the count and checksum of the whole. In any format, what a bundle's queries read now counts toward the bundle's limit, beside the size of their answers.

**Cost.** One round trip for each 4 MB. A batch with less than that on a group's disk takes one message, as before.

**Not done.** A query whose caller has gone still runs. It is now one page.

**Tests.** `one_message_reads_only_a_few_megabytes_of_cold_sums_and_the_pages_add_up` and `a_batch_with_many_cold_sums_is_read_in_pages_and_is_exact`. They take the place of the
tester's script, which times a slowed disk. It gave the exact result in four of four runs, after 14 to 34 s.
