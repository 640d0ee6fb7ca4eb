# Power cuts at format 6

## The question

The log has changed since [the last runs on separate machines](separate-machines.md). It now has [a thin standby](../decisions/thin-standby.md),
[history on disk](../decisions/history-on-disk.md), [excused voters](../decisions/excusing-a-silent-voter.md), [five copies](../decisions/five-copies.md),
[selected batches](../decisions/selected-batches.md) and [bundles](../decisions/quiet-tasks-in-bundles.md). **Does every promise still hold when a power cut
drops the writes that were not synced?**

One machine cannot say, since a killed process keeps all that it wrote. The smallest set that can is seven machines: one for each of
three nodes a side, so that each loses power alone, and one for the clients and their record. With five copies, each of five machines
runs a node of both operators.

## Method

A model that had written none of the system ran release builds of 8d2b2e33 and 0.5.0, on virtual machines of 4 cores. A cut dropped
unsynced writes to the data, keys and witness, and the marks were deleted with it. A file that was never synced lost lines in every cut.
A cut never tore a block, and any sync saved all earlier renames, so those two faults were not tried.

Each pair of clusters was offered 12,000 reports a second, of which 2% were invalid and 3% were sent twice. It had plain, noised and
`batch_size` tasks under three drafts, and 100 quiet ones, all under an agreement. In some tasks each report had a cell to itself, so its
own fate showed in the totals. Every 2 s a probe uploaded to a new bucket and collected it. Every result was collected again at the end.
The three upgrades shared the machines and that load, with 44 plain tasks each and no agreement, which 0.5.0 lacks.

A script judged the record against the results, the ledgers, `releases` and `audit`. It had first caught a planted report, and eight
faults planted in a record. In the first two runs, [the audit](audit.md) also sent and judged 200 reports a second with its own client.

## What happened

**P1, P2, P3 and P5 held in every run.** Each was made once. No node panicked or halted.

| Run | Acknowledged reports | Batches |
|---|--:|--:|
| Three copies | 5.6 million | 4,480 |
| Disks capped at 2,000 operations a second, so that writes stay unsynced for longer | 2.2 million | 1,855 |
| Three upgrades from 0.5.0 | 1.9 million | 2,162 |
| Five copies | 1.6 million | 1,350 |

Two batches of one upgrade were held to bounds, since some uploads got no answer. The next table gives the longest time from a node's
start until a new probe had its result. The aim is 30 s.

| Fault | Times | Seconds |
|---|--:|--:|
| One node loses power, at random on either side, about every 6 s | 24 | 6.3 |
| Two of a cluster lose it together | 3 | 6.0 |
| A whole cluster does | 6 | 10.3 |
| Both do | 2 | 11.3 |
| The Leader's does, and one node returns with an empty disk | 1 | 8.6 |
| A disk is emptied, or a machine is destroyed and replaced | 2 | 6.2 |
| On each side, one node is cut off for a minute, and another then loses power | 1 | 4.9 |
| Both lose power with old and new nodes mixed | 3 | 7.9 |
| A cluster loses power within 2 s after it raises the format, and also 4 s before or after that | 6 | 14.7 |
| Five copies: both lose power | 1 | 10.3 |
| Five copies: two machines of each are destroyed at once, and replaced later | 1 | 4.4 |

While those two machines were gone, no probe took over 7 s. A collection that is under way at a cut can wait longer than a new one: up to
24 s among the random cuts, and 55 s across five cuts in an upgrade.

**Entries were thin.** Just before two nodes lost power, each lane's standby lacked 55 to 74% of the sampled bodies, in regular stripes.
With five copies, standbys lacked 29 to 64% just before the machines were destroyed. `status` showed the silent voters as excused, and every
node had history on disk after the first run. Nothing showed whether bundles were sent, beyond there being over 64 tasks.

P4 was checked only in files. A search under load, in the second run, found no share on any node. One after the first run proved nothing on
two Leader nodes, which no longer held the ciphertexts that serve as its control.

## What was found

With the default `cores = 0`, `task apply` timed out at every try. The threads that derive tasks' IDs were counted from the setting and
not from the machine, which gave none. It showed as soon as clusters were founded with plain `init` and `join`. The first guesses were the
Helper's certificate and the size of the tasks. The runs with an agreement therefore set `cores = 4`.
