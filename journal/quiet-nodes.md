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
