# Partly open: `partner usage` ignored X-Wing's bytes

**Found by** a model tester, on release 0.6.0. Uploads of 340,000 bytes were billed as 122,400.

**Cause.** The figure was the number of reports times their size with X25519 keys. Each client chooses its keys, so the keys on offer do
not give the size either.

**Fix.** From format 8, groups note real sizes by bucket, and archive them with the bucket's counts. A report with no noted size counts
as before. A lane notes every upload, whose length its entries already hold. A Helper notes only the reports whose share for it has an
unusual length, so an ordinary job's entry is unchanged. A Leader leaves duplicates out of its bill, and at first took each off at the task's mean
size, since a job's outcome does not say how long they were.

| Option | Verdict |
|---|---|
| A field among each bucket's counts | Those are in every frozen layout and in the archive's rows, all of which would need a copy. |
| The Helper bills the bytes of its jobs | That is exact, but it changes every bill, and its work follows the upload's size and not the job's. |
| The Leader tells the Helper | It would bill by the payer's word, which other software does not give. |

**What remains, and why.** A Helper counts the Leader's share as one under X25519, 1,088 bytes short for each report that used X-Wing
there. No job carries that ciphertext, or its kind. On real processes, one report took 1,224 bytes as an upload, and 2,312 with X-Wing at the
Leader alone. Its job had 459 bytes both times. So no rule at the Helper can pass `--whole`, short of billing by the payer's word. Those bytes cost the Helper nothing, and the Leader's own figure has them.

**Duplicates, later.** The mean was thought to be slightly off. Then the case failed on a busy machine: the Leader billed 612,000 bytes of 693,600. That is
just what the mean gives if the first 100 reports were stored twice, as when a lane stalls and an entry goes to another too. Now a duplicate is taken off at
the usual size, and a job that finds any of another size tells its lane the difference, in the command that makes it. Other jobs' entries are unchanged.
Taking the mean of each run would need no new command, but a run can mix sizes too. `--twice` pins it. That fix was [later changed](../upgrade/upgrade-raises-a-past-bill.md).

**Cost.** A lane keeps 24 bytes more for each open bucket, and makes one more look-up for each bucket of an entry.

**Test.** `tests/cases/partners/usage-ignores-x-wing`, to the byte. With `--whole` it is expected to fail.
