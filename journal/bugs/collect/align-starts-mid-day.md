# `--align` closed part of a day

Found by a model tester, on release 0.6.0.

**How it showed.** `--align 1d --last 2d` collected three hours as its first batch, so that day could never be collected
whole.

**Cause.** Only the ends of batches were aligned.

**Fix.** A new follower starts where the span of its first bucket starts. A `--from` inside a span is refused, since the
earlier buckets were not asked for.

**Cost.** Such a `--from` must be changed, for tasks that have no position yet.

**Test.** `tests/cases/collect/align-starts-mid-day`.
