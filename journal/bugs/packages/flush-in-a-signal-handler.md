# A flush in a signal handler aborted Python

**Found by** a model tester, on 0.6.0. The signal came during another flush.

**Cause.** Handlers, and the function for outcomes, ran inside Tokio's runtime, where starting another panics.

**Fix.** Python's code is called through `block_in_place`, which leaves the runtime.

**Cost.** Each call starts one more thread.

**Test.** `tests/cases/packages/flush-in-a-signal-handler`. Also `test_the_function_for_outcomes_may_flush`.
