# Open: pods with public addresses

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The container of deploy/kubernetes.yaml must found a cluster on a pod network whose addresses are not
private, as global IPv6 ones or GKE's 198.18.0.0/15 and 240.0.0.0/4 are not. It uses the kubelet of the case
`stateful-set`, in namespaces of its own.

**Cause.** `control/members.rs:225,320`, `setup/init.rs:139`

**Fix.** None has been tried yet.

**Test.** `tests/cases/pods-with-public-addresses`, expected to fail.
