# Open: restored first pod never joins

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A cluster of pods is restored from a backup, word for word as docs/guides/kubernetes.md says. Later
its first pod's two volumes are deleted. That pod must join again, since the other two run.

**Cause.** `control/members.rs:225,320`, `setup/init.rs:139`

**Fix.** None has been tried yet.

**Test.** `tests/cases/restored-first-pod-never-joins`, expected to fail.
