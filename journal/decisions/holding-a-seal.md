# The Leader holds a seal, and collectors see no count

## The problem
To keep from closing an hour in the middle of a rush of late reports, the follower of 0.3.0 watched the hour's count
through a preview ([following-a-rush](following-a-rush.md)). That leaked, and it did not work well either.

| Seen in 0.3.0 | Cause |
|---|---|
| Previews of a full hour, and of it with the next, gave 120 and 121. After 99 uploads of its own, the collector read the one client's value. | A count was given only for intervals at their minimum, but counts can be subtracted. |
| With 3 reports in an hour, the stage was `short` beside 96 uploads that would be rejected, and `filling` beside 97. | The stage compared aggregated plus pending reports with the minimum. |
| With 300,000 reports in an hour, and late ones arriving at twice its own rate, 2,914 of 3,400 were refused. | A rush meant 0.1% of the count a second, which is 3.6 times an hour's own rate. |
| Catching up on old hours was seven times slower than in 0.2.0. | Each hour was watched for a second. |

## What is told
The preview is gone. `short` now means below the minimum with nothing pending, so the number of pending reports changes
nothing. Two relatives turned up:

- **Giving up** used the same sum. An old batch failed at once if aggregated plus pending was short, and otherwise only
  later, which is the same test by another route. It now waits until nothing is pending. The price is that a hopeless
  batch fails only after an outage of the Helper, and not during it.
- **The hold itself** could have become one. Its threshold is a share of the batch's count, so a collector could find
  the rate of uploads at which the hold ends. The count is therefore rounded up to a power of two.

What remains is whether an interval has its minimum of valid reports, and the span in a result, which DAP requires.

## How the Leader sees a rush
| Option | |
|---|---|
| Hold while reports are pending | It needs no second count. But a job may just have finished, and uploads that are rejected would hold every batch to the limit. |
| Lanes record each bucket's rate | No wait at all, but a new stored field on the path of every report, and a clock in the lanes. |
| Control's leader counts every task all the time | Idle cost that grows with tasks, lanes and buckets. |
| Two counts, half a second apart | Kept. The watcher takes the counts anyway. |

The glance would still make catching up three or four times slower, so a watcher outlives its last request by ten seconds,
and an earlier census can show that the next hour is calm. It can never show a rush: a script that uploads one hour and
then collects it would otherwise wait five seconds for a rush that is over. For a punctual request the watch starts two
seconds before the seal is due, so that result gets no later.

A lone request for an old hour takes half a second longer than before. And a rush that is too thin to show in half a second,
as in a task with a few thousand reports an hour, is missed unless the request was already standing. Waiting longer is the
only remedy, since such a rush looks like an upload that has just ended. That is what `--lag` is for.

| One run each, on 3 + 3 nodes | 0.3.0 | Now |
|---|--:|--:|
| Late reports refused, of 3,399 that came at 170 a second into an hour of 300,000 | 2,711 | 0 |
| A follower catches up on 20 old hours | 24.9 s | 4.1 s |

## The limit
The first plan counted it from the request. But the usual request has stood at a short hour for the whole outage, so its
limit would have passed before the rush began. It counts from the first time that a request finds the batch ready but for
the rush. Control keeps that time by the batch's first bucket, and not with the job. Otherwise a collector that gives up
after a minute and asks again would never get a result from an hour that someone keeps uploading to.

## Standing requests
A killed collector's request could have been made to lapse. But DAP lets a collector come back days later for its result,
so requests stay, and the Leader's operator can list and cancel them.

## Tasks that collect early
A task with `collect_early` is not held. Its operator has asked for totals before an interval has ended, when its reports are always still arriving.

## Finer points, as of format 6

| | With buckets of an hour | With short buckets |
|---|---|---|
| A rush is growth faster than | an eighth to a quarter of the interval's own average rate | the same |
| A request for an interval that has long ended first watches it for | 0.5 s, once for a series of requests | at most a 600th of a bucket |
| A rush is over once it has paused for | 5 s | at most a 60th of a bucket |
| A batch is held for at most | 10 minutes | at most half a bucket |

The limit counts from when a request first found the batch ready but for the rush. Asking again neither renews nor ends
the hold, and nor does the loss of a node.
