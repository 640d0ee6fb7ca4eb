# The Kubernetes manifest kept the witness with the keys

- **Found by** a model, by reading the manual.
- **How it showed.** The manual says to back the keys up. Putting back all of a cluster's volumes then put the witnesses back too, and
  old data passed for current. Nodes from 0.7.0 kept theirs there with no alarm.
- **Cause.** The manifest had two volumes, and nothing looked at where a running node's witness is.
- **Fix.** The witness has a volume of its own. A node whose witness is on the mount of its keys or its data raises
  `witness_not_apart`, unless it is a trial.
- **Left.** Two mounts of one disk count as apart, since that is all that a container can see of its volumes.
- **Test.** `tests/cases/deploy/stateful-set`, also with `--witness-with-keys`.
