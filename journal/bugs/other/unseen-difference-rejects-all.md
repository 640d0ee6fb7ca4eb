# A difference that no test showed got every report rejected

**Found by** a model, reading the code in an earlier round.

**How it showed.** It was first run in the simulator. With a wrong verify key at a Helper of other software, or a
parameter that both operators had wrong alike, every acknowledged report was rejected until someone ran `task pause`.

**Cause.** A test job cannot show either, and nothing limited what a task risked before its first report had counted.

**Fix.** The loss is now bounded. An unused task rejects only 100 reports that the Leader cannot read, and holds the
rest for a repair. A task whose Helper does not describe it risks 100 too, and is then on trial
(`aggregation/trial.rs`): a lane sends eight reports at a time, by turns the newest and random ones, until one counts.

**What did not work.** A valid test report would show the key, but the Helper would count it, and its bucket would never
match.

Two tighter bounds were considered, and would save nothing for sure. Longer waits between turns would shrink the trickle,
but valid reports under much junk would then expire before they were drawn. And a trial under DAP-09 with a splitsum Helper
would hold reports for a `vdaf` that both operators have wrong, but the Leader's can never change once a report has been
sent (R5b), so they could not count anyway.

**Cost.** A new task that gets only junk keeps it pending. A few valid reports under much later junk can take long to be
drawn. A large first job for other software is split.

**Test.** `many_reports_wait_for_a_repair_if_both_operators_are_wrong_alike`,
`a_difference_that_no_test_shows_costs_few_reports`, `junk_does_not_keep_a_new_task_on_trial`, in
`crates/lab/tests/sim/foreign_helper/mismatch.rs`. `a_difference_that_no_test_shows_costs_no_report` is expected to
fail.
