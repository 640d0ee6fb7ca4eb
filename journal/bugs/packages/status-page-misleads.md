# The status page misled in five ways

Found by a model tester, on release 0.6.0.

**How it showed.** With paused tasks, a growing backlog was "gone in about 1 second". A ledger silently stopped at 500
rows. A search for `metrics/` found nothing. A lost majority came with no advice. The advised `splitsum task check`
failed as written.

**Cause.** The forecast looked only at lanes that were behind, where reports on their way through look like progress.
The page cut the ledger. The search ignored the partner, which the page shows as part of the name. The advice was fixed
text that lacked its task.

**Fix.** No end is forecast while the whole backlog grows, or an alarm says that reports are stuck. The ledger says how
much it lists, and lists more on request. A search with a slash matches `PARTNER/NAME`. `status` and the page say what
to do about a lost majority. The advice to run `task check`, `task resume`, `task start` or `ledger` names a task that
the alarm concerns, unless a shell could misread its name.

**Test.** `figures.test.ts`, `outage.test.ts` and `status.test.ts` in `tools/interop/src`, in Chromium, and
`a_growing_backlog_has_no_end_though_its_oldest_lane_shrinks`.

With a lost majority, the page shows one notice. The alarms that only follow from it are its details, since their own
advice, such as to add nodes, would mislead.
