# Nodes at new addresses exited, and a name on loopback formed no cluster

**Found by** an earlier model tester.

**How it showed.** Nodes that came back under their names at new addresses exited, and blamed the data directory. A node whose own name resolved
to 127.0.1.1 joined, and could never be reached.

**Cause.** `init` and `join` store the address that the host resolves to, unchecked.

**Fix.** A node whose stored address is gone listens on the one that its name has now. That serves the files of earlier releases too. Listening on
every address was rejected, since it would open the admin port on public ones. A port that cannot be opened is named as such. `init` and `join`
refuse a name that resolves to 127.0.1.1, and `join` any loopback host in a cluster that is not on loopback.

**Cost.** A trial on one Debian machine under its own name needs `--host localhost`.

**Test.** The case `renumbered-hosts`.
