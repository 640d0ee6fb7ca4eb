# A lone report that the Helper refused held its batch

**Found by** a model, reading the code in an earlier round.

**How it showed.** A job of one report that was called invalid stayed open until the task had another job, which a quiet
task may never have.

**Cause.** Only another accepted job was taken to show that the Helper works.

**Fix.** If a sealed batch waits for the report, and the refusal has lasted three minutes, the Leader makes that other job
itself. This *witness* holds one report with the same timestamp and a broken proof, and nothing marks it as a test. The
report is rejected only if the Helper accepts the witness, decrypts its report and finds the proof wrong. That is more
than any other accepted job shows, which may hold nothing but junk.

**What did not work.** The first fix took passing test jobs as enough, for jobs that were made of at most 16 reports. A
model-made review found that weaker than the promise: a splitsum Helper verifies nothing for a test, so a Helper that refused
every real job cost a sealed batch its last reports. The simulator confirmed it. And larger jobs still held their batch.

**Cost.** Each witness is one rejected report in the Helper's ledger. A Helper that answers it and yet refuses every job
with a valid report has those reports rejected, as it would after one upload of junk.

**Test.** `a_lone_report_that_is_refused_holds_its_batch_only_for_minutes`,
`many_refused_reports_hold_their_batch_only_for_minutes` and
`a_helper_that_refuses_every_real_job_costs_a_sealed_batch_no_report`, in `crates/lab/tests/sim/foreign_helper/proxies.rs`.
