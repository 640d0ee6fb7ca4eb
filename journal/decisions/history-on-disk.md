# History on disk

**Problem.** At 25,000 batches an hour there are 10 million in 17 days. Control kept a row and a job in memory for each, every lane
and shard kept its counts, and every checkpoint wrote them all again.

## Options

| | |
|---|---|
| redb | One file that changes in place. Raft keeps several checkpoints and sends them, so each would need a copy. |
| fjall | Its tables are immutable, but it has a log and compacting threads of its own, outside our checks of room and damage. |
| Our packs | They fit checkpoints, but the state held each body's place and hash. |
| Sorted packs that hold their own index | Chosen. Checkpoints link them, and snapshots carry them, with no new step in replication. |

The first two were judged by their design and not timed: a trial was written, but did not build in the time that it had.

Each file has a random key in the checkpoint's state, and each block its offset as the nonce. That one step encrypts it, finds damage,
and tells it from any other history's file. Deleting is a rule in the state, so rows never change and a merge has nothing to decide. A
file's 128 sampled keys show how much of it is dead.

Reads cannot fail as the machine sees them. Threading errors through control's commands would have touched nearly all of them. Storage
instead withholds the reply after a failed read, and after a command the state too. Lanes' commands never read a file, so they stay on
the async thread.

## Figures

One Helper of three nodes, 16 shards and 10,000 tasks, in a development build on a machine whose load was 40 to 100 on 32 cores, with
its disks in memory. `lab`'s example `history` stored made-up results of 320 bytes, with counts in one shard each. Single runs.

| | No batch | 10 million |
|---|---|---|
| Disk | 7 MB | 4,093 MB, with 36 files in control |
| Restart until ready | 1.0 to 2.0 s | 0.6 to 0.8 s, on a less busy machine |
| Memory after a restart | 60 to 63 MB | 129 to 131 MB |
| Written in two idle minutes after that | 6.7 MB | 13.9 MB |
| Making a job for a random result, and reading it | | median 15 ms and worst 40, or at the highest load 88 and 884 |

An emptied node had all the files after 150 s, but did not vote yet. After a restart it did within 4 s.

The wrong guess was that memory would stay level. The rows had left it. The likely cause is that each shard holds two sets of ranges for each task, and
a tree takes hundreds of bytes for its first range. They are now sorted lists, whose gain has not been measured.
Idle writes still double, probably because each task's ranges are in every shard's checkpoint.

## What remains

Each gap between a task's batches stays in memory, as does each selected batch's ID. A voter that misses a checkpoint of control is sent
all of its files again.

It added about 1,750 lines to the product, unit tests among them, and deleted about 580.
