# `task link` failed its check with 503 after a restore

- **Found by** a model tester, once, with no log.
- **How it showed.** A task's Leader and Helper had both been restored. The link was stored, and the command exited with 1.
- **Cause.** The check sent its empty job beside the status exchange. A Helper refuses a job until both sides have heard of each
  other's restores, and with a replaced token that exchange was their first.
- **Fix.** If a restore may explain the 503, the job is sent again once the exchange has been recorded.
- **Test.** `tests/cases/restore/link-after-two-restores`.
