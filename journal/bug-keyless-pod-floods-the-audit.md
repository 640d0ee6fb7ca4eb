# Open: keyless pod floods the audit

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A pod loses its `keys` volume alone. docs/guides/kubernetes.md says to "let it join again". It must
do so, or else exit with a refusal or wait quietly. It must not fill the audit log in the administrator's name, since
that pushes out the real entries.

**Cause.** `control/members.rs:225,320`, `setup/init.rs:139`

**Fix.** None has been tried yet.

**Test.** `tests/cases/keyless-pod-floods-the-audit`, expected to fail.
