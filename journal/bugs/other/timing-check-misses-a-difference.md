# The timing check could miss a difference of 2%

Found by a model, in a run of CI.

**How it showed.** `the_timing_check_sees_a_difference_of_a_few_percent` failed, and then in 5 of 40 runs on an idle machine.

**A wrong guess.** That busy neighbours caused it.

**Cause, inferred from the fix.** A core's speed drifts during the run by more than the difference.

**Fix.** Each time is divided by the median of the 100 around it. The threshold and the samples are as before. The checks of real
kernels passed 24 of 24 runs, with t under 3.

**What remains.** The test still failed in 1 of 150 runs, beside ten others.
