# Where the Helper keeps its verdicts

**Problem.** A job may be resent until its buckets expire, 90 days on, and must get the same answer. At 60 jobs a second
that is up to 470 million records, so they cannot be in memory, and they must be part of the shard's checkpoints and
snapshots.

**Options.** Compared on paper.

- An embedded key-value store. It brings its own threads, cache and write-ahead log to each of 16 shards, and its
  snapshots have to be made to agree with Raft's.
- Keeping job entries in the Raft log. The log would then hold 90 days of claims as well.
- A second instance of the replay index, which already is a first-writer-wins map from 128 bits to 64, with expiry,
  checkpoints and streaming.

**Choice.** The index. A reply can be rebuilt from the request and the list of rejections, because the Helper checks its own
part of the joint randomness (R9). A record is then a word for the body's digest, a word for the length, and the
rejections in further words: 56 bytes for a job without rejections, and about 10 bytes more for each rejection. It is a
separate instance because its records outlive IDs by 82 days, and would keep every file of IDs alive.

**What it gives up.** A record could be dropped once its buckets are collected. It stays until they would have expired,
since the index has no delete. At 10 jobs a second that is 4 GB over all shards, beside 50 GB of IDs.
