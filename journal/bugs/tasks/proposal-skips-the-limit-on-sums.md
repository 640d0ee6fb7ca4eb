# A proposed or imported task could pass the limit on open sums

**Found by.** A model that read the journal.

**How it showed.** `task propose` took a histogram of 10,000 entries in buckets of a minute. By arithmetic, uploads to
each open bucket would give a lane 1.6 GB of sums.

**Cause.** Sums are kept in memory, and such tasks were checked only above 10,000 entries.

**The first fix.** Before it proposes a task that is new, or repaired to more open buckets, a node checks it above 64 entries.

**Cost.** Such a task needs a shorter `max_report_age`. Three tasks of a drill and two of tests got one, and `control-growth`
spreads its 600 results over four tasks.

**What that left.** Up to 64 entries, in buckets of under 20 s at the default age. Refusing those would refuse the tasks of
the demo, of most drills and of about fifty cases, and so users' own scenarios. Refusing uploads to further buckets would
let a stranger shut out honest late reports. Sums on disk would end the bug, but need a second store.

**An attempt, undone.** A build without the exemption passed `--seconds`. But `local up` then refused the cases' stock task in
buckets of 5 s, which 0.6.0 takes. Sums on disk were not tried.

**Fix.** That attempt failed because it refused an age that nobody had chosen. The default now shrinks to the most whole buckets that
fit, the command says so, and only a typed age is refused. No new task is exempt.

A count's sum has 8 bytes, so by sums alone a week of seconds would pass. But by the sizes of its types, a bucket also takes about 200
bytes for its counts, its checksum and its place in a map, or 120 MB for that week. So a bucket counts as at least 256 bytes. Adding those to every
sum was turned down, since it would refuse the manual's twenty buckets of 1.6 MB. A launch is checked in the log, so it has the new rule from format 8.

**Tasks that exist.** A file with no age must still name the task that it once made. So a task that is held with a week keeps it under
`task propose`, `import`, `repair` and `apply`, and a repair may take as much memory as the task already does. A task that a restore has
made the cluster forget counts as new.

**taskprov.** Its Leader cannot be told an age, and would go on acknowledging reports that the Helper drops. So the default shrinks only
as far as a day, and a task that needs less is refused as before.

**Its cost.** Tasks in buckets of a few seconds refuse late reports sooner: a histogram of 32 in buckets of 4 s after 2.9 days. The scenario
`ci-browsers` dates that task's late reports within two days, in place of six.

**Test.** `tests/cases/tasks/proposal-skips-the-limit-on-sums`, also across an upgrade, and
`the_default_age_is_a_week_or_the_most_whole_buckets_that_pass`.
