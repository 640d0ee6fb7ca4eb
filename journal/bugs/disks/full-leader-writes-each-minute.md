# A full Leader's shards spent its reserve each minute

**Found by** a model. `a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain` lost its whole allowance of 128 KB
in 2 runs of 17.

**Cause.** The files' sizes showed that each step of the watermark took one or two blocks in each of 16 shards' logs.
A wrong guess was the resending of jobs. Sparing only entries with nothing but the watermark changed nothing, since a task with
buckets of a minute also expires one each time.

**Fix.** A Leader's shard that is down to its reserve hears of the watermark and of expiry only once it is ten minutes behind.

**Cost.** Its IDs may expire ten minutes later.

**Test.** That one, unchanged.
