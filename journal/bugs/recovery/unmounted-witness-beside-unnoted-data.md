# An unmounted witness was made anew beside an empty `data_dir`, or one of 0.6.0

Found by a model, by reading [an earlier fix](unmounted-witness-hides-old-disks.md).

**How it showed.** The node started with a blank witness on the mount point.

**Cause.** A start made the witness if it guessed that the node had never had one. It went by a note in `data_dir`.

**First fix, in 0.7.0.** A second note in `keys_dir`, and replicas beside no witness counted as a note. That left read-only keys with
an empty `data_dir`. Those files are just the ones of a first start, so no guess can refuse one and allow the other.

**Fix.** A start no longer guesses. `init`, `join` and `restore` make the witness, and `splitsum new-witness` does for a new volume or
a lost one. The notes are gone. Ones that 0.7.0 left are ignored.

**The one exception** is data whose release made no witness for it: any before format 5, and a node without replicas before format 7.
The data's own mark says so. It applies only without a `witness_dir`, where the witness would lie beside keys that have just been read.

**Cost.** One command when a `witness_dir` is added, and for a node that an earlier release joined but never started.

**Tests.** `tests/cases/recovery/unmounted-witness-beside-unnoted-data`, and `only_a_set_up_or_the_operator_makes_a_witness`.

## The witness's default place

The witness lay among the keys unless the operator said otherwise, and the keys lay beside the data. A snapshot of the machine then
put both back, and [nothing showed it](../restore/whole-restore-goes-unnoticed.md).

| Weighed, by reasoning | Verdict |
|---|---|
| A warning, or a note in `status` | The default stays unsafe. |
| Refusing only if the keys and data share a device | A snapshot of a machine usually takes all of its disks. Only the operator knows what is left out. |
| Refusing at each start | Existing nodes would stop at the upgrade. |
| Demanding `--witness-dir` at set-up | Chosen. Nodes on loopback or `--disposable` are trials, and need none. |
| A third volume for each pod | A StatefulSet's claims cannot be changed, so the manifest would no longer apply. And a pod that lost only that volume would need a hand. |

So a pod's witness stays on its `keys` volume. `splitsum start` needs no option while the keys are on another file system than the
data, so a manifest of 0.7.0 still adds and replaces pods.
