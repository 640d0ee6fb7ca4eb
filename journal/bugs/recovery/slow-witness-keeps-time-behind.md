# A Helper whose clock was behind kept the Leader's time behind for good

**Found by** the simulator's stormy runs, while a model was working on jobs. It was never released.

**How it showed.** The Leader's watermark stayed ten hours behind with no fault left, so a batch that had expired at the
Helper never expired at the Leader, and `batch_refused` never ended.

**Cause.** A node that starts far from the watermark takes that for a step, which only a Helper's clock can bear out. This
Helper was ten minutes behind, so no part of the step was believed.

**Fix.** Once a step has lasted, the Leader believes it as far as the Helper's time goes.

**What did not work.** The first guess was that the test gave the watermark too little time to catch up. Printing it showed
that it was not catching up at all.

**Test.** `faults_while_ids_and_buckets_expire_break_no_promise`, in `crates/lab/tests/sim/seeds.rs`, and
`a_helper_that_is_behind_bears_out_a_step_as_far_as_its_own_time` in `crates/aggregator/src/core/clock.rs`.
