# Open: pod in another zone

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One of the manifest's three pods loses both volumes, and comes up in another zone, as when its zone
is lost. The operator runs `member remove` for the old node, as docs/guides/kubernetes.md says, and tries `member drain`
too. The pod must join.

**Cause.** `control/members.rs:225,320`, `setup/init.rs:139`

**Fix.** None has been tried yet.

**Test.** `tests/cases/pod-in-another-zone`, expected to fail.
