# Six pods founded two clusters

**Found by.** A model that tested release 0.6.0.

**How it showed.** The first pod formed a cluster with three later pods, and lost its volumes. The other two founders
still had no node, so it founded another.

**Cause.** The founders' word proves that there is no cluster only if none can form without them.

**Fix.** While it has `founding.toml`, a pod that is no founder joins only a cluster that has formed.

**Cost.** A first rollout waits for every founder.

**Test.** `tests/cases/deploy/six-pods-found-two-clusters`. Its setup demanded the cluster that no longer forms. It now goes on
without one, and then demands that all six pods become ready.
