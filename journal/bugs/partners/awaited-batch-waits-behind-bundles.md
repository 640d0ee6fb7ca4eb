# An awaited batch waited behind the quiet tasks' backlog

Found by a model tester, on real processes.

**How it showed.** Among over 64 tasks, on a link of 500 kbit/s, five collectors asked for batches of 20 reports after an outage. None had come
after 61 s and 3.5 MB. Under a Helper's quota, a collector's request did not help a quiet task either.

**Cause.** Loads were packed in the order of tasks, and all bundles had one rank in the Helper's window. The lane asked what collectors wait
for only while reports lay beyond the sweep's front, and saw only runs that were in no shipment yet.

**Fix.** [A cursor](../../decisions/one-cursor-for-each-partner.md) lists awaited runs and jobs first, wherever they lie, and memory is kept free for them. A shipment that waits
for the window asks each second which of its jobs are awaited, and sends those first, at a higher rank.

**Test.** `on_a_narrow_link_an_awaited_batch_passes_a_backlog_of_bundles`. The tester's script had all five results after 8 s and 0.5 MB.

The same tester saw sixty small tasks hold an awaited batch for 70 s, among too few tasks for bundles. All had the same rank. A small task that is also awaited
now has a rank of its own (`an_awaited_batch_passes_the_backlog_of_many_small_tasks`). That test also passes without it, so its gain has not been shown.
