# An old number took a new batch in Python, and after `--all`

**Found by** a model tester, before 0.7.0. Once a Leader of other software had forgotten batch 1, asking for it again gave
batch 2's totals.

**Cause.** Only the command's file of results guarded a number. The library had no memory, and `--all` keeps its positions
elsewhere.

**Fix.** A `Collector` remembers the job of each number that it has had. `--batch`, `--next` and `--follow` read the
positions of `--all` in their `--state`, and `--all` reads their file.

**After 0.7.0:** a collector with no memory of the number, such as a restarted Python program. A Leader that has forgotten
every job is in the same state as one that never had any, so no request tells them apart. So the caller must say: at other
software, a job is made only for a number above `last_had`. Without that, the job is only polled. A folder for the library to
remember in would have been a second store beside the program's own, and the two could disagree after a crash.

The command had the same fault in a container, whose default folder is new at each run. So the default serves there only once
it holds a result.

**Cost.** A collector holds one job in memory for each batch. Under DAP-18 and later, a batch that `--all` had from other
software cannot be fetched again with that `--state`.

**Test.** `tests/cases/packages/old-number-in-python-takes-a-new-batch` with and without `--all`. With `--restart`, only the caller's
position remembers.
