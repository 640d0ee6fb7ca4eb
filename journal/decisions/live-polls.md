# Only a live poll seals a batch

**The problem.** A seal refuses late reports for good, and three faults let one happen with no collector there. Model testers
showed each on real processes. A job's 6 s lapse began again after an outage. A proxy could strip the mark that asked for
the lapse. And a paused node could make a job again after its withdrawal.

| Option | Verdict |
|---|---|
| Lapse every job after a few seconds without a poll | It is still a timer, one late poll still seals, and a collector with long back-offs could miss every window. |
| Fresh names for jobs, and tombstones for deleted ones | DAP-18 demands that an identical request gives the existing job. A tombstone also needs a DELETE, which a killed collector never sends. |
| The node that serves a poll seals | One late poll still seals, and only control's leader knows whether reports are rushing in. |
| **Two requests:** one finds the batch full, and a poll that begins after that was recorded confirms it | Chosen. It needs no clock, no mark and nothing of the collector. |

A confirmation is used up by the watcher's next judgement, so a collector that leaves during a rush closes nothing. A new leader of control ignores
those from before its time.

**Cost.** Two writes to control for each batch, where an attended job cost one for each poll. The library polls again at once on `Retry-After: 0`.
Another collector waits for one more of its own polls. A sleeping job is still watched, at one census for its task every 2 s.

**What is left.** Two late requests, one after the other, look like a live collector. At format 5 nodes record no polls, so any job still seals.

**Product lines:** 298 added and 278 deleted. Gone are the lapse, the mark in a job's ID and query, and the withdrawing of `collect`. `withdraw` and `give_up` stay in the library, since the manual offered them.
