# Five copies

With three copies, two failed nodes of one triple stop a cluster of any size, and two lost disks lose reports. Raft's quorums were already general. The 3 was a literal in placement, in the rules for members and in `status`.

| Choice | Made | Instead of |
|---|---|---|
| When the number is set | Once, at `init`. A backup carries it. | A change on a running cluster, which needs a new placement for every node. It was not built. |
| Zones | At most two of a group's five in one, and as few as the zones allow. With three copies that is the old rule, so old logs replay alike. | Five zones, which most regions lack |
| A rebooted replica | It asks every member that is not [excused](excusing-a-silent-voter.md). | Asking a majority, which [elects two leaders](recovery-model.md) |
| `prepare` | It takes five founders. | Three, who could all be empty while two others hold the cluster |
| Cluster time | It is disputed only if the missing clocks could move the median. | Any clock that is ahead disputing it while one is missing |

The recovery model's walks now also run five voters, with two bad disks at once.

## Cost
`bench --rate 3000 --seconds 10 --cores 6` ran in turn on a development build, with data in memory, on a busy machine. Every total was exact. A third run with five copies was cut short.

| For each report | 3 + 3 nodes | 5 + 5 nodes |
|---|---|---|
| CPU, µs | 385, 371, 457 | 604 (not sustained), 623 |
| Written, KB | 11.1, 9.5, 11.0 | 13.3, 17.1 |
| Between nodes, KB | 4.1, 4.6, 3.6 | 7.6, 7.7 |

No follower of five was fed in batches in these runs. No release build or saturated load was timed.

## Left as it was
A node is sick only if every pair that it is in is late. So two nodes of five that share a narrow link to the rest, and a good one to each other, do not stand back. Control still replaces a second lost voter only after the first
has been removed.

It added about 270 product lines, and deleted 90.
