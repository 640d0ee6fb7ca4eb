# A witness that had gone from `keys` counted as none

**Found by** a model tester, trying [the fix for a `witness_dir`](unmounted-witness-hides-old-disks.md).

**How it showed.** Machines booted with old data disks, and their witnesses were missing or empty. An hour gave 100 of 150 acknowledged
reports, and `status` was healthy.

**Cause.** Only a witness in a `witness_dir` was noted in `data_dir`, and an empty file stood for a new witness.

**Fix.** One in `keys` is noted too, and a new witness is never empty. The operator gives a lost one up by deleting the note. A copy of the
data from an earlier release has no note, and a witness that is cut within its first slot still reads as a torn first write.

**Cost.** A node that has lost its witness and kept its data needs its operator.

**Test.** The case `missing-witness-in-keys-counts-as-none`.
