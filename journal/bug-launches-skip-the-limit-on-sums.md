# Launched tasks skipped the limit on open sums

**Found by.** A model that tested release 0.6.0.

**How it showed.** A taskprov Leader got a task whose open buckets could take 50 GB.

**Cause.** Only task files and single additions were checked. A launch was not.

**Fix.** From format 7 on, the judgement of each launch applies the limit. This is a part of the fix: tasks of up to
10,000 entries are still exempt.

**Cost.** None.

**Test.** `tests/cases/taskprov-skips-the-limit-on-sums`. With `--shorter` it still fails.
