# Open: scaling down fails uploads

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader goes from six pods to three, as docs/guides/kubernetes.md says: `member drain`, and then
`member remove`. Its Service, for which haproxy stands in, follows each pod's readiness within a second. Browsers do not
retry, so no upload may fail.

**Cause.** `server/metrics.rs:49`

**Fix.** None has been tried yet.

**Test.** `tests/cases/scaling-down-fails-uploads`, expected to fail.
