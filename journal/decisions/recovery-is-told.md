# Recovery is told, or waits

**The problem.** Model testers got short totals from 0.5.0 while `status` was healthy, on real processes.

| Fault | The hour gave | What had been guessed |
|---|--:|---|
| Nodes in `--lost` came back | 100 of 200 | That a named node is gone |
| Old disks, and a read-only `keys_dir` | 100 of 600 | That a witness which cannot be written can be skipped |
| Two old disks and an empty one | 100 of 150 | That an empty node knows nothing |
| Every folder restored | 100 of 150 | That this was a power cut |

**What replaced each guess.** Lines are those of the product, with its unit tests.

| Change | Added | Deleted |
|---|--:|--:|
| `recover` takes both lists of nodes, watches the named ones, and halts for a forgotten one. The datagram, the look at ICMP errors and the presumption are gone. | 387 | 262 |
| Nothing is acknowledged without the witness, an empty node tells its own, and `witness_dir` exists. | 183 | 92 |
| Inherited data needs every voter. | 33 | 26 |
| Passes are gone. | 13 | 216 |
| The other operator remembers control's timeline. | 581 | 14 |

So more was added than deleted. The guesses were cheap, and being told takes messages and records.

| Also weighed | Why not |
|---|---|
| Halting only the forced group | Two nodes that return are a quorum of the old history, and would release an hour without what the forced group had acknowledged. |
| Control halts for any certified caller that it does not know | A node that has just joined looks the same. The forgotten node can tell for certain, from two directories. |
| A folder for the witness beside `node.toml`, by default | It may be on the data's disk when the keys are not, and 0.5.0 would not find it after a way back. |
| Waiting for the leader's own log before its witness, however long | One slow data disk would slow its groups. An entry that others have committed is safe to witness, at the price of a recovery after a crash. The model has this rule. |
| A beat each second | An idle control would write 60 times as often as now. The watermark's step is a beat for nothing, and an epoch for each leader shows any copy of stopped nodes. The price is that a copy of running nodes must be a minute old to be noticed. |
| Stopping the whole cluster on a partner's word | Any partner could then stop the others' tasks. |

**Kept, although only 0.4.0 needs it:** the shared log carries no record before format 5. A data directory that is still marked
with format 4 can be opened by that release.

**Not measured:** what always waiting for the witness costs on a slow disk. [An earlier measurement](../bugs/keys/slow-keys-disk-slows-the-cluster.md)
of such a wait gave a median upload of 3.3 s with syncs of 0.4 s.
