# Four defaults of `collect` that stay

A model that read the manual listed these as unsafe. None was changed, and each is a known issue.

| Default | The alternative | Why not |
|---|---|---|
| `--all` starts a bucket before `added_at`, and so leaves out reports that are dated earlier | Start `max_report_age` earlier, as a later slice does | That [closes a week of buckets with the first batch](../bugs/collect/first-run-leaves-out-earlier-reports.md), so history that is loaded later is refused. |
| A new `--follow` starts at the latest bucket, and `--all` at the task's beginning | Either could do as the other does | Closing an old bucket cannot be undone, and leaving it can, until it expires. Nothing tells a new follower whether another has had those buckets. `results` now marks the time that was left out. |
| A result that is marked as incomplete exits with 0 | Exit with 1 | The mark is for good, so a script that retries would never end, and 0.8.0 promised the 0. Every format has the flag. A collector that cannot show it could only be refused its total. |
| After a kill, a follower's pipe may lose a batch or get it twice | None | A write to a pipe and the stored position cannot be made one step, and a pipe cannot be read back. The record, and output to a file, have each batch once. |
