# A batch that a follower got from Janus 0.9 cannot be collected again

Found by a model tester, before 0.7.0. Its report:

**Promise:** B3, BS2. It takes only plain use, and comes from the fix of COL4.

**How it showed:** with a real Janus 0.9 Leader and a `batch_size`, `collect --follow` gets batches 1 to 3. `collect --batch 1`, and a follower with a new
position file, then exit with "this batch was collected before, and its job is not found". Janus still has it: another `--state` gets it.

**Cause:** the follower calls only `seen.check` (src/clients/collect/follow.rs:77), and does not store the job as `show` does. `guard` (seen.rs:64) then
marks a job with no path as repeated. From DAP-18 on `known_path` is `None`, so `ask_again` (crates/client/src/collect.rs:481) fails with no request sent.
With Janus it also showed after `--all` (seen.rs:68).

**How often:** every run: twice with Janus, and in the case.

**Ruled out:** it passes after `--next` (`--control`), and with Janus 0.7.152 under DAP-09.

**Fix.** A follower stores each batch's job, as `--next` does. `--all` still stores none: that is open.

**Test.** `tests/cases/collect/followed-batch-cannot-be-had-again`.
