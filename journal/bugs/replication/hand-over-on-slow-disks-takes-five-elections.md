# A hand-over on slow disks took five elections

**Open.** Seen once, in a whole run of CI: `elections-on-slow-disks --pause` allows four elections, and one group took five. The total was exact.

**How it showed.** 33 s after every sync had begun to take a second, one node handed all six of its groups to the node that had paused. For those
40 s the machine's load rose from 70 to 228, with half of its time in the kernel. Who caused that is unknown: neither the three cases with hundreds of
strangers nor the scenarios that ran then do so by themselves. Six votes at once took 8 to 14 s to store and win. The old leader stood again
just before the transferee had won, and the last group had its leader 32 s after the hand-over.

**Cause, by reading, and not shown.** A leader with slow syncs keeps its groups unless it must go, and the node logged no sickness. That leaves
`Disk::works`, which is false while a job has made no progress for 5 s. A voter then waits three to five times its own vote's write, which can be
less than the winner's if the winner stores many at once.

**Not reproduced** in 40 runs, 20 of them beside those neighbours. The case is unchanged.

**To try.** Stall one leader's disk for 5 s in that case, to show it. A candidate could then answer a pre-vote with "I am storing my win", so that the others wait.
