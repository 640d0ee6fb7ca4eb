# Releasing the claim on a report that was too early

**Problem.** One job reaches two Helper nodes. One finds a report in time and claims its ID. The other's time is behind, and its
"too early" is committed first. The Leader puts the report in a successor job, which loses the claim, so an acknowledged report
is rejected as a replay although nobody counted it. The simulator's checker excused this, and found it once the excuse was gone.

**Options.** Compared on paper.

| Option | Why not |
|---|---|
| Delete the claim | The index has no delete, and a slow send of the same job could claim the ID again afterwards. |
| Commit the verdicts before claiming | Every job would need a second entry in its home shard. |
| The send that says "too early" claims the ID too, and marks it void | Each retry would lengthen a chain of void keys, by thousands if a clock stays wrong for days. |
| One record for each job, with the earliest time that was too early | A report with a counted report's ID and a later timestamp would pass for released. |
| **A release for each report, and a successor key for whoever loses to its owner** | |

**Choice.** The last. A job with no early report and no lost claim does nothing more than before. A chain grows only when the race
really happens. `crates/aggregator/src/helper/release.rs` says why no report can count twice.

The first design keyed a release by the report's key and the owner alone. But a key is only a hash of the task and the ID. A second
report with that ID and a later timestamp could then win the successor key, wait until the first key was forgotten, win that too,
and count twice. So both hashes also cover the report's expiry.

Releases and successor keys lie in the report's own shard. At first they lay wherever their hashes fell. That depends on the job's
ciphertexts, which no seed fixes, so one simulator run in ten could not be replayed.

Releases are ordinary claims, which release 0.1.0 can apply. They are written at format version 1 too, so that a job answered
before the raise can have a successor after it.

**What it gives up.** A report costs one more record in the ID index each time it is called too early, kept as long as an ID. A lost
claim costs two more lookups. A Helper at format version 1 cannot read owners, so there the race still rejects the report, on both
sides alike.
