# A task that had counted nothing read its whole ledger for each job

**Found by** a model, who ran the script of [the slow census](bug-census-reads-all-history.md) again. Junk in 2.6 million buckets of an unused task kept a
Leader node's main thread busy for good. Its groups changed leader every few seconds, and a request for metrics got no answer.

**Cause.** [The bound on a new task's rejections](bug-unseen-difference-rejects-all.md), which no release had. Each job read every
lane's ledger, side by side with the others, until a report had counted. The first guess was the busy machine.

**Fix.** One job reads at a time. A reading that says to hold back stands for 10 µs a row, since that can only delay reports. One
that lets a job go is always fresh.

**Cost.** Once another node has counted a report, this one may go on with its trial for that long: 26 s at that size.

**Left.** While nothing counts, the ledger is still read that often, and for each job that is small enough to go.

**Test.** None in the project, since it shows only with millions of buckets. The script hung on two earlier builds. With the fix,
it passes on a release build: the count came in 1 s, and the other task's p99 was 156 ms. On a debug build and a busy machine, that
was 1,073 ms against the script's limit of 1,000.
