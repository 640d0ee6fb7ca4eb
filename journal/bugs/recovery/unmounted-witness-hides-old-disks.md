# A witness whose volume was not mounted was made anew

Found by a model tester, on release 0.6.0.

**How it showed.** Machines with old data disks booted before their `witness_dir` was mounted, and an hour gave 100 of
150 acknowledged reports.

**Cause.** Nothing recorded that the node had ever had a witness there.

**Fix.** The file `has-witness` in `data_dir` does, and a node that then lacks its witness does not start. A copy of the
data that an earlier release left has no such file, which took [another fix](unmounted-witness-beside-unnoted-data.md).

**Wrong guesses.** Refusing a missing folder is not enough, since the folder may be the mount point itself.

**Cost.** A node that has lost that volume needs its operator.

**Test.** `tests/cases/recovery/unmounted-witness-hides-old-disks`.
