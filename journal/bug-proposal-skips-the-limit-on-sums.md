# Partly open: a proposed or imported task could pass the limit on open sums

**Found by.** A model that read the journal.

**How it showed.** `task propose` took a histogram of 10,000 entries in buckets of a minute. By arithmetic, uploads to
each open bucket would give a lane 1.6 GB of sums.

**Cause.** Sums are kept in memory, and such tasks were checked only above 10,000 entries.

**Fix.** Before it proposes a task that is new, or repaired to more open buckets, a node checks it above 64 entries.

**Cost.** Such a task needs a shorter `max_report_age`. Three tasks of a drill and two of tests got one, and `control-growth`
spreads its 600 results over four tasks.

**Still open.** Up to 64 entries, in buckets of under 20 s at the default age. Refusing those would refuse the tasks of
the demo, of most drills and of about fifty cases, and so users' own scenarios. Refusing uploads to further buckets would
let a stranger shut out honest late reports. Sums on disk would end the bug, but need a second store.

**An attempt, undone.** A build without the exemption passed `--seconds`. But `local up` then refused the cases' stock task in
buckets of 5 s, which 0.6.0 takes. Sums on disk were not tried.

**Test.** `tests/cases/proposal-skips-the-limit-on-sums`. With `--seconds` it is expected to fail.
