# A lone report that the Helper refused held its batch

**Found by** a model, reading the code in an earlier round.

**How it showed.** A job of one report that was called invalid stayed open until the task had another job, which a quiet
task may never have.

**Cause.** Only another accepted job was taken to show that the Helper works.

**Fix.** If a sealed batch waits for the report, three minutes of the same refusal while test jobs pass are enough. That
holds only for a job that was made of at most 16 reports. If every report of a larger one is refused, the fault is more
likely the Helper's, so they wait as before.

**Cost.** None.

**Test.** `a_lone_report_that_is_refused_holds_its_batch_only_for_minutes`, in
`crates/lab/tests/sim/foreign_helper/proxies.rs`.
