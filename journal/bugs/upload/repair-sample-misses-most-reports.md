# The sample for a repair missed most reports

**Found by** a model tester, working on earlier leads.

**How it showed.** 2,000 reports waited, and then 120 single ones made for other parameters. A repair to those
parameters was allowed, and all 2,000 were rejected.

**Cause.** The sample took four runs and four jobs by their position, whatever their size, and from only the first runs
that a lane lists.

**Fix.** A lane now lists all of a task's runs and jobs (`ReadWaiting`). Up to 4,096 reports in a lane are all tried. Of
more, each is as likely to be drawn as any other.

**Cost.** A repair of the Leader's public parameters waits until the cluster is at format 5. Under a larger backlog the
verdict is still an estimate, so two nearly equal groups of clients can be misjudged.

**Test.** `a_repair_is_judged_by_the_number_of_reports_and_not_of_runs`, in
`crates/lab/tests/sim/foreign_helper/mismatch.rs`.
