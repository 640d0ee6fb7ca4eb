# DAP-21 uploads outlived the Helper's end (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Under DAP-21, uploads are acknowledged after the Helper's end, and earlier ones are stranded.

**Cause.** `peer/finding.rs:130`

**Fix.** None has been tried yet.

**Test.** `tests/cases/partners/dap-21-uploads-outlive-the-helpers-end`, expected to fail.

**Later.** [It was fixed](dap-21-end-is-not-seen.md), and the case passes.
