# A spare with a full disk was given a lost node's place

**Found by** a model, reading the code.

**How it showed.** The groups stayed on two replicas, and a sound spare stayed unused, until the operator drained the full one.

**Cause.** Control judges a node by whether it tells the time. A full one did, but refuses to make a learner.

**Fix.** A full node that has no replica refuses that call, as one with a broken disk does. It gets nothing new, and is replaced if it was chosen before
it filled. A full node with replicas still answers, since moving them would only fill another disk.

**Test.** The case `full-spare-is-passed-over`.
