# Open: empty pod is ready at once

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader of three pods holds a backlog, and its network carries 100 Mbit/s. The operator replaces the
volumes of one pod after another, as docs/guides/kubernetes.md says: each has joined again, and has been ready for a
while, before the next goes. The cluster must go on, and count every acknowledged report. It needs root, for a network
namespace.

**Cause.** `server/metrics.rs:49`

**Fix.** None has been tried yet.

**Test.** `tests/cases/empty-pod-is-ready-at-once`, expected to fail.
