# Control's memory grew with every result

**Found by** a model tester.

**How it showed.** 183 MB of results took 973 MB of memory, and were rewritten each idle minute.

**Cause.** Control kept every result in memory for good, and wrote them all in each checkpoint. On the way they were copied four times: to encode
the state, to encode those bytes, to encrypt them and to add a checksum. And the watermark's small entries made each timed checkpoint count as news.

**First fix.** A state is encoded once, into a buffer of its measured size, and is encrypted and decrypted where it lies. The same results then peaked at
about 400 MB. A state of over 16 MB that has no files is saved again only when its log has grown as large, or after a day, unless a checkpoint would free reports.
The first rule for that asked whether the log was "clean", which is also false for a minute after any segment has filled. So control was
still rewritten once after each burst. Whether the log holds bodies is now kept apart.

**Second fix.** From format 5 on, a checkpoint moves the bodies that are in memory into an immutable *pack*, once they come to 8 MB. Packs are encrypted under a key
that follows from the cluster's secret, so a stolen disk shows nothing, and a snapshot can carry them as they are. No command and no reply changes.
The same results peak at 204 MB.

**What a model's review found in the first draft,** which was never landed:

- Each pack listed its own bodies, and the state named none. A pack of the same length from a history that `recover` had ended would have given
  that history's results. The state now holds each body's place and hash.
- Nothing read an old body again. Damage would have gathered in all three replicas, and shown when one lost its disk: the leader would then have
  stopped too, and control with it. The old checkpoints had been safe from that only because they were rewritten. All bodies are now read from the device when a replica
  opens, a new pack is read back, and each checkpoint reads a 128th.
- A bad sector failed its result's query for good, and never had the replica rebuilt. The next entry now repeats a read that has failed.

**What remains.** A batch's interval, count, checksum, place and hash stay in memory. A task's closed buckets also keep one range for each gap between its batches.
Dropping old ranges would turn "collected" into "expired" in the ledger.

**Cost.** Once control has a pack, its queries and commands run on one of the disk's threads, and its snapshot needs room on the disk, as a shard's does. Its
state is then saved every ten minutes when idle, whatever its size, so a voter that was away for a minute may be sent all packs again. While it installs them, it reads them
once more, and its node's other reads may wait, as they did for the large state. A damaged pack has its replica rebuilt, where a damaged checkpoint of a running node
used to be overwritten unseen. A read of a pack that hangs stops control and the node's shards until the node steps aside, which took 100 s. Each state is walked twice to be saved.

**Tests.** `packs` in `server`, the cases `control-growth` and `packed-results-survive`, and
`compaction::a_large_state_is_not_saved_again_for_a_little_log_unless_that_holds_a_body_or_the_disk_is_short`.

**Tried once, on real processes.** Every result came again unchanged after a full disk, power cuts of all three nodes just as a pack was made, an old copy of one disk, a rotation of the key, `recover` and
an upgrade from 0.4.0. The drills `ci`, `disks` and `churn` passed on a build that packs at every checkpoint. The largest run collected 610 MB of results twice, all exact, while nodes were
killed, emptied or given a damaged pack 39 times. The node that was left alone peaked at 153 MB.
