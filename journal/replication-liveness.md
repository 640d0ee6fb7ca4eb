# Elections from one heartbeat a node

## The problem
With its own timers, `openraft` took 3.1 to 3.5 s to fail over at timeouts of 1 to 2 s, and 500 idle groups of three cost 11
to 19% of a core. Failover in under a second would need several times as many heartbeats, for each group.

## The choice
Raft's timers are off. Each node sends each peer one beat every 100 ms, naming the groups that it leads there. A follower
that misses six asks Raft for a pre-vote. A Raft heartbeat goes out only for a read, for a follower whose acknowledgement shows that it is
in another term or stuck, or before a write to a group whose lease lapsed while it was idle. That write pays one more round trip.
The figures above are from the trial that chose the library; the timers were not rebuilt here for comparison.

On a shared Zen 5 machine:

| | |
|---|---|
| Failover after a kill, a pause or a cut | 513–615 ms, 15 runs |
| 500 idle groups of three, in one process | 9–11% of a core |
| 20 idle groups of three | 1.7–1.8% |
| Six nodes and a fleet offering 60,000 reports/s, all on two busy cores | no election |

Two things keep elections quiet under load. Waits are counted in ticks, so a starved node does not count its own delay against
others. And a follower that still hears its leader refuses pre-votes, in place of Raft's lease, which lapses in an idle group.

## News of a commit waits for company
`openraft` sends each follower an empty append after every commit. Holding it for up to 50 ms, and dropping it if an entry
follows, cut socket writes from 10,304 to 5,532 for 1,200 entries. The CPU saved was lost in the noise: 774, 717 and 608 µs an
entry, against 593, 731 and 726. Followers apply up to 50 ms later.

## What failed
- A leader that handed over stayed in the set of led groups until the next tick, so two nodes could both report leading. A
  test with a hung disk showed it in 4 runs of 48.
- A removed replica with an old directory waited for ever, as it still believed itself wanted. It now fetches a directory
  when it hears no leader.
