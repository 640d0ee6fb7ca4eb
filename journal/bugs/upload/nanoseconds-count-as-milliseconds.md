# Nanoseconds counted as milliseconds (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A program records NumPy durations of 850 and 90 ms, which are held in nanoseconds, for a task in
milliseconds. They must count as those times, or be refused, as durations of every coarser resolution are. It installs
NumPy if that is missing.

**Cause.** `python/outbox.rs:16` takes whatever converts. Take only what is unambiguous.

**Fix.** None has been tried yet.

**Test.** `tests/cases/upload/nanoseconds-count-as-milliseconds`, expected to fail.

**Later.** [It was fixed](../packages/python-takes-whatever-converts.md), and the case passes.
