# Open: a proposed or imported task can pass the limit on open sums

**Found by.** A model that read the journal.

**How it showed.** `task propose` takes a histogram of 10,000 entries in buckets of a minute. By arithmetic, uploads to
each open bucket would give a lane 1.6 GB of sums.

**Cause.** Sums are kept in memory, and such tasks are checked only above 10,000 entries.

**Why it stays open.** No fix was built. Refusing them, as launches now are, would also refuse the tasks of most drills,
the demo and several cases: a histogram of 32 in buckets of 4 s is over the limit. Each would need a shorter
`max_report_age`. Refusing uploads to further buckets once the sums are large would let a stranger shut out honest late
reports. Sums on disk would end the bug, but need a second store.

**Test.** `tests/cases/proposal-skips-the-limit-on-sums`, expected to fail.
