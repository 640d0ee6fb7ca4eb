# A task that had counted nothing read its whole ledger for each job

**Found by** a model, who ran the script of [the slow census](../other/census-reads-all-history.md) again. Junk in 2.6 million buckets of an unused task kept a
Leader node's main thread busy for good. Its groups changed leader every few seconds, and a request for metrics got no answer.

**Cause.** [The bound on a new task's rejections](../other/unseen-difference-rejects-all.md), which no release had. Each job read every
lane's ledger, side by side with the others, until a report had counted. The first guess was the busy machine.

**Fix.** One job reads at a time. A reading that says to hold back stands for 10 µs a row, since that can only delay reports. One
that lets a job go is always fresh.

**Cost.** Once another node has counted a report, this one may go on with its trial for that long: 26 s at that size.

**The rest.** Each reading still copied every row, which paused the lanes for seconds. From format 5 a lane only adds up its counts,
8,192 buckets to a query (`ReadOutcomes`), and stops at the first report that has counted.

**Test.** `junk_in_very_many_buckets_is_read_in_parts_and_not_for_each_job`, in the simulator. The script with 2.6 million
buckets passed in its one run, on a debug build: the count came in 2 s, and the other task's p99 went from 55 to 408 ms.
