# Behind a proxy that never passed inquiries, a splitsum Helper is treated as other software (open)

**Found by** a model tester, who tried to break the last repairs. A proxy knew only DAP's routes. When it then passed a job
on and answered 413, the job was split, and its hour got `batchMismatch`. When it damaged two replies with a share alike, the
share was stored although both receipts showed the damage.

**Cause.** Only an answered inquiry records that a Helper vouches (`aggregator/src/leader/peer/prober.rs`). A right receipt
proves as much, and only makes the Leader test again.

**No fix has been tried.** Once any receipt was right, a reply with a wrong one could be ignored, and a refused job left
unchanged. A Helper at format 4 also answers inquiries with 404, so that needs care.

**Test.** `tests/cases/hidden-inquiries-split-counted-job`, with and without `--share`, which is expected to fail.
