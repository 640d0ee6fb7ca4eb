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

## Finer points, as of format 6

A proposal avoids nodes that are down or silent, and looks for a leader until its timeout. If only the link to the
leader is cut, another member forwards it. A node that can call no member sends reads, and entries without a body, through
its partners, and from format 5 on reads the clocks of control's voters through them too.

`rustls` makes the handshake and derives every key. The `records` crate then encrypts with AWS-LC's AES-128-GCM, straight
into and out of the socket's buffers, and updates a key after 2²⁴ records.

Votes, entries and snapshots each have their own connection to a peer. A node that cannot find a group asks its seeds,
and the other nodes that it knows, for their directories.

A group whose members are all well is named on every third tick, which is a *beat*, and any other group on every tick. A
node with nothing to do sleeps from beat to beat. For 100 ticks after it has woken late, or a peer has been slow to
answer, it names every group on every tick. Ticks and beats fall on multiples of the wall clock, so that neighbours wake
together. If their clocks differ, that saving is all that is lost.

Followers stand for election after six silent ticks, with a pre-vote. A leader without a quorum stops reporting that it
leads after ten. After 15 the connection is closed, and whatever waited on it has an unknown outcome.

Each group has a preferred leader, which spreads the load. Leadership returns to that node once it is healthy and has
caught up. A node that shuts down hands over its groups first.

A name is looked up apart from the dial. While look-ups fail or take over a second, a node dials the last address that it
found, and asks again after up to 4 s. A node whose own address is gone waits a minute for its name to lead to its machine.

- **The standby.** While a group has just its wanted members and all are healthy, the follower that is last in line for
  the lead is fed in batches of about 20 entries or 256 KB, at most five ticks apart. So the third copy of an entry can come half a
  second after the two that commit it. If an entry has not committed within twice the standby's round trip, or 4 ms if
  that is more, the standby gets it at once. While the other follower or the leader's own disk is usually that
  slow, the standby gets every entry at once. In such a group, news of a commit waits up to ten ticks for an entry to
  travel with, so a follower may apply an entry a second late.
- **Gathering.** When several nodes send uploads to one lane, each entry waits until all of them have sent theirs, so
  that they share an append. It waits for at most a two-hundredth of a tick for each node, and a tenth in all. Any other
  proposal that closely follows a third node's waits up to a tenth of a tick. A node that has a group to itself never waits.
