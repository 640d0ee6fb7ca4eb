# An imported task has a start, and a proposed one a salt

## The problem
A cluster knows which buckets it has released, and nothing of what another server did. With `key import` and `task import`,
0.2.0 could decrypt a moved task's old reports and took them as new. Sending all but one again, and collecting, gave that
client's measurement as the difference. The IDs that 0.2.0 proposed were a pure hash, so a cluster that was founded anew also
met its predecessor's ID, and clients used their saved keys for it.

## The start
| Option | Why not |
|---|---|
| Import the earlier server's list of batches | It needs that server's database, and is wrong as soon as that releases one more. |
| Mark the earlier buckets as expired | It needs no new state, and was the first plan. But a batch that touches an expired bucket is refused. A Janus Leader that asked for the whole day of the move would close it, and lose the hours after the start too. |
| Refuse reports from before a start, in each role | Chosen. A batch may reach back, and finds those buckets empty. |

Expiry is still used in one case. A task that 0.2.0 imported may already hold replayed reports, so giving it a start must also
drop their sums. That loses data if the date is wrong, so it takes `--expire-earlier`, and goes no further than the next edge.

Two operators who import on either side of an edge get different starts. The Leader would then acknowledge an hour of uploads
that the Helper rejects. Test jobs are sent only when there is work, which is too late, so control's leader asks an imported
task's Helper until it has answered once. The import is also a new admin call: as a new field of the old one, a node of 0.2.0
would have ignored the start and said nothing.

## The salt
An ID has 32 bytes, and 6 are its marker. Putting the salt in the task's file would keep 26 bytes of hash, but would change a
stored type and every client's file. So it takes 5 bytes of the ID. That leaves 2^84 tries for a Leader that wants two sets of
parameters with one ID, which is too few, and 4,096 rounds of PBKDF2 bring the work to about 2^97 blocks, against 2^104 before.

A salt alone was not enough. `task propose` takes up the offer that it finds in its folder, so that it can be repeated, and
would have given a new cluster the old ID and verify key. It now does so only if the cluster holds that very task.

## Other ways to release a bucket twice
| Way | What stops it |
|---|---|
| An offer of an old task, at a Helper with an imported key, as after it was founded anew | It is treated as an import. At first only random IDs were, to spare new tasks their first bucket. But the Leader picks the ID, so the operator must now say that a task is new. |
| The key is imported after such a task, or after one that an earlier release imported | `key import` is refused until the task has a start. A review found this order. |
| A repair that changes the Helper's buckets | It is refused once anything has counted, and the start stays. |
| A clock that is behind at the import | The watermark stands in for it. |
| The earlier server goes on running after the start | Nothing here can. The manual says to stop it. |
| A Helper accepts an old offer with a bound ID, and imports the old key afterwards | At first nothing. Now `key import` is refused at a Helper until each task has a start, or its operator says `--no-task-moved`. |

## Finer points, as of format 6

Importing a known task changes nothing but its start. It is refused if the file has other ages, `collect_early`, tokens or
`helper_ca` than the cluster has now, and names the command that changes them. It renews `NAME.task.json` even then. A known
task's file may leave `collector_token` out, as it must once the collector has changed its token by itself.

The server that ran a task before may have released its earlier buckets. If they were released again with one report
left out, the difference would be that client's measurement. So an imported task has a start, which `task import` and
`task list` show. No report of an earlier bucket counts, though a batch may reach back before the start.
If the Helper refuses such a batch, as when one operator still holds reports from before the move, a splitsum Leader answers as if its
first bucket had expired. A follower then names that bucket as skipped, and goes on. Other software may close an interval that it
refuses, so with such a Helper the Leader gives that answer without asking.

- For ten minutes after the clocks have stepped forward across a bucket's edge, or after a stop of the whole cluster that looks
  like that, `--expire-earlier` is refused, and so is a new task with this start, unless its `starts_at` is as late. A Leader must also have reached a Helper since.
- While one of control's voters is missing and the other two clocks disagree, the cluster's time may be far behind. It
  then refuses to give a task this start, or an end.

Importing again with a later `starts_at` also puts a start off, and with `--expire-earlier` alone it starts a task that
has no start at the next edge. Only a Helper whose task has yet to begin can put it off without that option. Once a task
has begun, its start moves no further than the next edge. A start inside a sealed batch leaves the batch's later buckets
to be collected in another interval. It is refused while the Leader awaits the Helper's share of that batch, even after a
refusal, since the Helper may have released it.

The operators' starts may differ, and the later one holds. A splitsum Helper tells its start when it confirms the task, and the
Leader refuses earlier uploads. If the Helper's start is put off afterwards, the stored reports from before it wait, with the alarm
`reports_held`. They count if that start is lifted, and are otherwise dropped a day after their `max_report_age`. With other
software, give the Leader a start that is no earlier than the Helper's.
