# A follower slowed with its history

Found by a model tester, on release 0.7.0.

**Cause.** It parsed its whole file of results twice for each batch.

**Fix.** It keeps the lines about the next 10,000 buckets in memory, and then reads only what is appended. Keeping every line would
still grow without bound, and an index on disk would be a second file to keep right across kills and releases.

| With 500,000 batches, in 120 MB | CPU for a batch | Memory |
|---|--:|--:|
| 0.7.0 | 3.66 s | 295 MB |
| Now | under 0.01 s | 35 MB |

Each is one run, on a busy machine. The second was a development build.

**Cost.** The file is still read whole at each start, and once in 10,000 batches. So each `--next` takes one pass more than a follower's start.

**Test.** `follower-slows-with-its-history`.
