# A first run leaves out reports that are dated before their task

**Found by** a model that read the manual. It is open.

**How it shows.** History is loaded into a new task, and `collect --all` starts a bucket before `added_at`. A new `--follow` starts at the latest bucket.
The earlier reports stay collectable, with `--from` and `--to`, until they expire.

**A fix that failed.** Starting `max_report_age` earlier was tried on real processes, by giving that start with `--from`. The first batch of a task with three reports
then spanned 169 hours, since empty buckets are joined to the next. History that was loaded after that was refused with `batch_collected`, where today's start takes it.
A pipeline finds a new task within seconds, so that is the usual order. The fix would turn an omission that can be mended into a loss that cannot.

**Left to try.** A second position for each task, which goes through the buckets before `added_at` once `max_report_age` has passed and none can gain a report.
It needs that age in every public file, and must record no line if it finds nothing.

**`--follow`.** Nothing tells a new follower whether another has had the earlier buckets, and closing one cannot be undone. `results` marks the time that it left out.

**Test.** The case of this name is expected to fail.
