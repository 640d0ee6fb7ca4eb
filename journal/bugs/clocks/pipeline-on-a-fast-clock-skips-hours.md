# After a run on a fast clock, `collect --all` left out a new task's first batches

**Found by** a model tester, before 0.7.0.

**How it showed.** One run's clock was a day ahead. A task that was added later had 10 of its 40 reports in the files, and no
`skipped` line.

**Cause.** A new task starts from the last scan of the folder, whose time only moved forward.

**Fix.** A scan sets that time back too. A task may come before that scan, so a few earlier times are kept, and it starts from the
latest that is not in the future.

**Cost.** After a wrong clock, a new task can start earlier than it need. A wrong time that has passed by the next run cannot be
told from a right one.

**Test.** `tests/cases/clocks/pipeline-on-a-fast-clock-skips-hours`, and `scans_on_a_clock_that_was_ahead_give_way_to_an_earlier_one`.
