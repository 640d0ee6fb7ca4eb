# `recover` could not succeed under the manifest (partly open)

Found by a model tester, on release 0.6.0.

**How it showed.** Two of three pods lost their volumes. `recover` needs the node stopped, and the node is its
container's first process. Run in another pod, it left a node that said that its mark was gone.

**Cause.** A sole voter depends on its mark, and each pod has a new `/dev/shm`.

**Fix.** `recover` runs in the node's own container. A node that `start` runs listens on a socket in `mark_dir`, stops
when `recover --accept-risk` connects, and executes itself again when that ends (`server/src/pause.rs`).

**Also weighed.** A one-time voucher on the `keys` volume would have passed the first case unchanged. But a snapshot of
both volumes, taken between `recover` and the start, would then run as a sole voter whenever it was put back, with a
second history. So `recover` in another pod still does not work, and must be repeated in the node's own.

**Cost.** A needless `recover --accept-risk` in a pod restarts that node, with the usual notice.

**Test.** `tests/cases/recovery/pods-cannot-be-recovered` was rewritten for that procedure. It allows one run where it allowed
three, and demands that the process survives. `--after-another-pod` begins with the first case's steps.

**Why a run from another pod cannot be enough.** All that it can hand to the node's pod is the two volumes, and the other voters are
gone. So the first start sees the same bytes as a start from a later restore of them, which must not serve. `--after-another-pod
--no-repeat` is the expected failure.
