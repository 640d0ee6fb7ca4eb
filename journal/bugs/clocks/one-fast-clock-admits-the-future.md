# One fast clock at a Helper blocked a selected batch

Found by a model tester, on release 0.6.0.

**How it showed.** With a voter down, the Helper counted a report from three days ahead, and its batch could not be
collected.

**Cause.** While clocks disagree without a majority, a Helper judges "too early" by the later one. That is harmless only
if a report counts in its own bucket.

**Fix.** For a task with a `batch_size`, a job gets 503 while the clocks disagree about one of its reports.

**Wrong guesses.** Waiting for every task would let the simulator's checker drop its allowance for disputes. But it
would stop tasks with time intervals, which are tested to go on with one voter down and one clock behind.

**Cost.** Such a task waits while a voter is down and another's clock is far behind after a restart. The alarm about the
clocks names the node.

**Test.** `tests/cases/clocks/one-fast-clock-admits-the-future`.
