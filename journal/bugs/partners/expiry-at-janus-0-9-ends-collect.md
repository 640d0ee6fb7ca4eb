# An expired bucket at Janus 0.9 ends `--each` and a follower

Found by a model tester, before 0.7.0. Its report:

**Promise:** CM13; FL3 and collecting.md ("At any other refusal, the follower keeps asking, and names the `--skip-to`"). The follower's half was a lead for 0.6.0.

**How it showed:** with a real Janus 0.9 Leader, `--each` over a span whose first hour is past `report_expiry_age` stops there, and gets none of the
later full hours. A follower at that hour exits with 1, and names no way on.

**Cause:** Janus's 400 has the type `...janus-errors#collection-job-request-rejected` and a `taskid`, so it is a final refusal (crates/client/src/error.rs,
`check_status`). Neither `is_about_batch` (crates/client/src/follow.rs:163) nor `concerns_this_bucket` (src/clients/collect.rs:355) knows it.

**How often:** every run: once with Janus, and in the case.

**Ruled out:** it passes if the refusal is `batchInvalid` (`--control`), and with Janus 0.7.152.

**Fix.** Both take that type as being about the batch.

**Test.** `tests/cases/partners/expiry-at-janus-0-9-ends-collect`.
