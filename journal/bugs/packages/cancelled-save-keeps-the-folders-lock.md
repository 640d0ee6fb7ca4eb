# A cancelled thread kept the folder's lock

**Found by** a model tester, in release 0.8.0.

**How it showed.** A C app ended its telemetry thread with `pthread_cancel`, and `splitsum_close` then waited for its own process.

**Cause.** Writes and joins are cancellation points, and no destructor ran.

**Fix.** Every function turns cancellation off until it returns. It also holds back floating-point traps, by which `splitsum_add(INT64_MAX)` ended an app.

**Test.** `a_cancelled_thread_ends_its_call` in `crates/c/tests/api.c`, which runs with traps on.
