# A pipeline whose first runs had a fast clock silently skips a later task's first batches

Found by a model tester, before 0.7.0. Its report:

**Tester:** fixd. **Build:** e426fefa. **Kind:** missing results. db40a23e undoes part of 91a807ac: ec11c23b passes, and 26f0b409 fails alike.

**Promise:** FL5, and the CHANGELOG's fix "Without a new task's first batches, after `collect --all` had run on a clock that was ahead".

**How it showed:** the first two `collect --all --once` runs are a day ahead (with `--far`, only the first, by three days). The clock is put right, a run follows, and a task is added. The next run exits with 0, with 10 of 40 reports in its files and no line about skipped buckets.

**Cause:** src/clients/collect/all/store.rs:92. `earliest` is itself a fast time, so no right scan is noted until true time passes it. `scanned_by` finds no scan before now, and falls back on `now`.
By reading, with right scans before two fast ones, `scanned_by` instead sticks at an old scan for that long, so new tasks crawl from there.
A fix to try: always note a scan that is earlier than every known one, and bound the step back in `first_bucket` instead.

**How often:** 2 of 2, one for each variant. **Ruled out:** `--control` (one run, a day ahead) gives 40 of 40.

**Open. No fix was tried,** since no time was left for a run of CI.

**Test.** The tester's case, expected to fail.
