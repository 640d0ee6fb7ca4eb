# Some cases failed now and then

**Found by** a model, after CI refused a hand-in for one run of `tests/cases` whose name the log had lost. Which one it was is not known.
The first two below are the likeliest. The model repeated cases at a load of 130 to 300 on 32 cores. It also ran them on a patched
build that stores every upload twice and gives every new cluster the same key ID.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `move-spends-the-reserve` | Its 270,000 reports did not fit. | Uploads are refused at about 90 MB free, not at the 64 that it sets, and a busy run ended at 89. Slow writes are stored twice. | It uploads until 115 MB are free, on disks of 300 MB. 0.6.0 still fails it. |
| `many-proposals-crawl` | 97 s, where 60 are allowed. | At a load of 190, three runs made 768 even turns of 50 ms, none over 0.3 s. So it seems to lack cores. The slow run itself was not traced. | Its minute leaves out the Leader's waits for a core, so on an idle machine it is the same. Under load 0.6.0 passes that, so the commands must now also end together, which 0.6.0 fails. A quieter step was refused as a loosening, and a twin cluster's pace was too loose a measure. |
| `strangers-starve-bulk-uploads` | It passed with no upload sent. | By reading, starting 900 threads used up its 45 s. | They count from when all exist, and a run without an upload is a miss. |
| `empty-disk-silences-its-witness` | On the patched build, two lanes took the reports in all three tries. | A slow write goes to two. | That is a miss, so it starts again. |
| `refounded-cluster-loses-cached-keys --helper --early` | On the patched build, with equal IDs, 6 of 9 uploads were refused as outdated twice, and 0 of 9 otherwise. Nothing was lost. | By reading, a new Helper that draws the lost key's ID changes keys amid the upload. | That draw is a miss. |
| `whole-http2-upload-goes-with-its-client` | On the patched build, 39 of 20 were stored. | It counted copies, which could also hide a loss. | Each client has its own reports, and all must count. |
| `stop` and `is_running` | Not seen. | Process IDs wrapped each 36 s, and a fifth were in use, so an ended node could seem to run. | `is_running` checks whose the ID is. |
| `random_faults_beside_an_excused_voter…` | "It is excused" never came, in 1 of 12 runs, and in 3 of 3 at a load of 300. | It cut off a voter while the last one was still absent, since it judged the repair by what clients had been told. The group rightly waited. | It first waits until all three apply new entries. |
| The same | Then in 1 of 30. | A replica's status named a node twice among the excused if that had an old and a new member. | It names each once. |
| Two tests of `standby::` | In CI, "the third node is fed in batches" never came. Syncs of 35 ms show that at will. | An entry that takes over a tick rightly ends a rest, and their tick was 30 ms. | They have the 200 ms of the three others, and the same assertions. |

**Wrong guesses.** Cases that compare `pending` or `rejected` with an exact number pass with copies, since claims sort those out even
while reports are held. Stale pairs of libfaketime's files do no harm.

**Open.** The set-up of `dropped-report-expires-a-sized-batch` failed 6 of 6 times at a load over 100, since its old report counted. CI runs it with spare cores.

At a load of about 350, a quarter of the commands of `many-proposals-crawl` gave up with "other commands keep changing the cluster", in 2 of 2 runs.
By reading, a caller that has waited 5 s is told the revision out of turn and loses its place. No fix was tried, for lack of time.
