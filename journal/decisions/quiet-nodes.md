# An idle node that is nearly silent

## The problem
An idle node of a 3 + 3 cluster took 10 to 14 ms of CPU a second, on a Zen 5 virtual machine. That is a tenth of what it
takes at 3,000 reports a second, and on a thousand nodes it is a core. The profile was flat: 70 to 77 wake-ups a second,
at 130 to 200 µs each, since each finds cold caches. A trace showed why there were so many. Replication and the aggregator
each had a grid of timers, each node's began when it did, and each of two peers' heartbeats and answers came at a moment
of its own.

The floor is set by failover. A follower must hear from its leader twice in an election timeout of six ticks, so a node
must wake 3.3 times a second, and perhaps twice more each time for its peers' messages.

## What each change gains
Idle clusters of each build ran at the same moment, and the figures are the threads' own CPU times over 12 s.

| | µs a second, a node | Wake-ups a second |
|---|--:|--:|
| 0.3.0 | 10,194 | 77 |
| One grid, on the wall clock | 7,207 | 40 |
| And calm nodes wake only on every third tick | 3,113 | 17 |

Twelve seconds miss the work of each minute. Over 180 s, a later build took 4,271 µs a second against 0.3.0's 12,415, which
is 0.34, and misses the aim of 0.3. About 740 µs of that are the disk's threads, at much the same cost as before: each
minute's watermark is an entry in all twenty groups, and they take checkpoints.

The second step needed every loop to leave the ticks. The one that starts a new leader's drivers polled ten times a
second, and now waits for the change, which also starts them sooner.

At 3,000 reports a second the two take a Helper node's async thread from 17.4 to 12.7 ms a second, and do nothing for a
Leader node, which is awake anyway.

## What makes it safe to beat less often
- A follower that counted three ticks for each sleep would count six if one heartbeat came just before its wake-up and
  the next just after, which is the usual case once nodes wake together. So a silence counts only those ticks of a sleep
  that came after it began. It still grows only with wake-ups, so a pause is held against nobody.
- Both followers now wake at the same instant, so a candidate's pre-vote can arrive before the other has counted its own
  silence. Loyalty therefore goes by the clock.
- A heartbeat may now be 300 ms late before an election, where it was 500. A prototype won that back on a crowded machine
  with longer timeouts, which slowed failover. Here a node that wakes late, or gets a slow answer, goes back to every tick.
- A new leader takes no upload until its followers have told it their free space. It used to wait for the next tick to
  ask, and now asks at once.

## Not done
- Heartbeats without answers, read at the next wake-up, would leave one wake-up for each beat. They need a new message and
  a socket that is not polled, for perhaps a third of what is left.

## The directory is saved only when it matters
The watermark makes a new version of the metadata every minute, and every node then replaced its stored directory. A
prototype skipped that whenever only the version differed. But recovery picks the newest directory by its version, so a
node that had missed a move and its reversal would prefer the one in between. The save is skipped only for the very next
version.

## A watermark travels alone
Each such version also sent all of the metadata down the tree: the members, their keys and the placement, to every member,
once a minute. That is the square of the cluster's size. A parent that knows a version to differ from the one before only in
its watermark now sends just that. The sixteen at the top find out by comparing the two encodings, so control needs no
record of what changed, and a field that is added later cannot be forgotten. Each node still copies its own metadata.
The gain was not measured, and a task with buckets of a minute undoes it, since one of them expires at each step.

## What did not help at 3,000 reports a second
Once a triple's entries went in step, `openraft`, Tokio's channels and timers, and allocation were about a fifth of all CPU,
with no symbol over 0.5%. Clusters ran side by side for 20 s, twice, and two that were alike differed by 1%.

| Tried | Gain | |
|---|---|---|
| Feeding the standby 40 entries at a time, not 20; letting it rest 15 ticks, not 5 | 0.3 and 1.5% of the Leader's async thread, and none together | Dropped, since the third copy would come later. |
| Compiling out every debug log, of which `openraft` has many | 1.6 and 1.9% of that thread | Dropped, since `SPLITSUM_LOG=debug` would stop working. |

What binds is the ten or so tasks that an entry passes through in `openraft`, each with cold code. Only a Raft core that is
called in place would remove them.
