# Awaited reports joined the last run of a backlog

A known issue of release 0.8.0, listed by a model.

**How it showed.** On a narrow link, a batch of 60 late reports took over a minute, where a small task's took seconds.

**Cause.** Late reports of all buckets share one queue, whose last run grew however long ago its last upload was. A run goes into one job.

**Fix.** From format 9 on, late reports that come two seconds after a run's last, and are of other buckets, begin a run of their own. Reports that arrive
together still stay together, as the manual says.

**Cost.** A task that gets a late report every few seconds has a run for each, as a quiet task among many already has.

**Test.** `an_awaited_batch_passes_a_backlog_as_soon_as_a_small_task_does`, which was expected to fail. It replaces a twin that allowed 90 s for its 30.
