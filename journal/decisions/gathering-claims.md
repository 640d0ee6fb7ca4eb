# One gatherer for claims, and larger jobs

**Problem.** Every job has claims for every shard, and each node wrote its own. So a round cost an entry for each pair of a node and a shard,
on three replicas. In bulk, half of all entries were of that kind. A prototype saved 9% with 3 shards in place of 16, and on a thousand
nodes 64 shards cost 17 µs a report more than 16. Fewer shards are no answer, since their number limits a cluster for good.

## Options
With *N* nodes that claim and *S* shards:

| | Messages a round | Entries | Verdict |
|---|---|---|---|
| As it was | *N* × *S* | *N* × *S* | |
| A shard's leader waits longer for other nodes' proposals (the prototype) | *N* × *S* | *N* × *S*, in fewer syncs | It saved 3.2 µs on a thousand nodes, and still grows as the square. |
| One message to each triple (the first plan) | *N* × triples | *N* × *S* | Not built. A large cluster has a shard on each triple, so nothing is saved where it matters. |
| **One node gathers for up to 32 shards** | *N* × *S*/32 + *S* | *S* | Chosen. |

A gatherer only joins encoded requests, and all of them are safe to repeat. So it needs no election, no state and no new argument about
safety. A node that gets no answer in 2 s sends the same requests itself, and uses the next node of the triple for a minute. The old way is
the case in which each node is its own gatherer, so there is one path, and a cluster that has not raised its format takes it.

After a quiet spell a round stays open for 75 ms. Without that, the first job of a burst would have a round to itself.

The price is at a Helper whose Leader sends one job at a time, to each node in turn. Its jobs now share one period of 250 ms, where each node
had its own. That was not measured.

## Larger jobs
A job grew from 2 MB to 8. Three things had to come with that, all found by reading:

- A job that is too large for the Helper is halved, but each half reads and is charged for the whole. Behind nginx's default of 1 MB, that
  would have quartered the rate. So jobs are now cut to fit a limit once it is known.
- 8 MB of Count reports is 40,000 of them, which a slower Helper cannot answer in 5 s. A job stops at 16,384.
- A job is at most a twelfth of its task's window, so a small `jobs_memory_mb`, or an overloaded Helper, gets small jobs again.

## Measured
Four pairs of clusters ran at the same moment on the same 8 cores of a virtual Zen 5 (yardstick 230 to 350 µs), from one build with a switch
for each change. Each row is one run of 25 s, with an exact total.

| | Bulk at 35,000/s: µs a report | Entries a report | Pooled at 3,000/s, two tasks: µs | Entries |
|---|--:|--:|--:|--:|
| Neither | 42.3 | 0.032 | 314 | 0.386 |
| The gatherer alone | 38.1 | 0.021 | 302 | 0.346 |
| Jobs of 8 MB alone | 38.7 | 0.025 | 307 | 0.362 |
| Both | 37.0 | 0.019 | 298 | 0.342 |

In bulk, 0.012 of those entries are the uploads' own. The two changes overlap, because a Helper's rounds follow its jobs. In turns at about
157,000 a second, where the disk set the rate, both together cost 26.3 µs against 28.9 and 29.4, and the largest node took 477 MB against 447
and 464. A second run with both settled at 90,000 a second and 28.9 µs, with its cores a third busy.

## The mistake: jobs that waited to be large
As first built, a job waited for up to 2 s to reach 8 MB. That run of 90,000 a second was the warning, and was taken for noise. In others,
`bench` with no `--rate` settled at 11,000 a second with idle cores. It steers by the backlog, and averages what is finished over 1.5 s. Jobs that
finish in bursts 2 s apart look like a stall, so it slows down, which makes jobs take longer to fill. Any sender that steers by the backlog
could do the same, so the cure is in the nodes:

- A job of 2 MB, the old full size, waits 0.3 s at most. So jobs reach 8 MB only above about 25,000 reports a second in one lane, and at 3,000 a
  second they are as they were. That gives up the table's gain from larger jobs at that rate, and some of it at 35,000.
- A Leader's rounds come every 250 ms, like a Helper's, and not every 500. The gatherer had made them three times cheaper.
- A smaller job that is filling waits 1.5 s, not 2, since the oldest report's age had read 4 s, where 5 counts as a backlog.

The three were not measured apart. With them, 0.3.0's `bench` found 210,000, 177,000 and 186,000 a second, and 166,000 for 0.3.0's own nodes, with
the disk as the limit. That build had other changes too.

## More nodes and more shards
48 + 48 nodes and their fleet shared 8 cores, at about 11,000 pooled reports a second, one run each. The Helper's CPU shows claims nearly alone.

| µs a report | Helper, 16 shards | Helper, 64 | Leader, 16 | Leader, 64 |
|---|--:|--:|--:|--:|
| 0.3.0 | 132 | 229 | 369 | 341, and overloaded |
| With the gatherer, and the other changes of that build | 49 | 96 | 444 | 415 |

So 48 more shards cost the Helper 47 µs, where they cost 97. What is left is the rounds themselves, which do not grow with the nodes or the rate, and each
group's upkeep. The Leader's cost is its uploads' entries, and the noise there hides its claims.
