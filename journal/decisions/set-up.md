# Set-up: who signs a node's certificates
**The problem.** A further node should take one command, no private key should travel, and a node that comes back with
an empty disk must never found a second cluster. No option here differs in speed, so only the chosen one was built.

| Option | For | Against |
|---|---|---|
| The authority's key stays in the admin's folder, and the admin makes each node's folder | A compromised node cannot sign | The node's private keys are copied between machines, and renewal needs a person |
| The authority's key is in control, and any node signs for an invited one | One command a node, keys made in place, renewal by the node itself | Every node can sign, so a certificate cannot usefully be revoked |

**Chosen:** the second. Every node already holds the HPKE and verify keys, so a compromised node has lost this operator's
half of the privacy either way. The manual says to found a new cluster then.

- Control is founded by `init`, offline. No key in `node.toml` can found anything.
- Each node has two certificates. One would do for TLS, but a proxy that is handed the server's key could then speak Raft.
  The server certificate lacks the client usage and the internal name, and a join that asks for such a name is refused.
- An invitation is checked by a read of control before the body is read. The first draft let the `Join` command check it,
  which would have let anybody who reaches the admin port append to control's log.

**Local clusters.** A process ID in a file goes stale when a node is restarted by hand or its ID is reused, so signals go
to whichever process runs `node --config` on that node's file. A port that binds now may belong to a node that a parallel
test has just killed, so ports are reserved in `/dev/shm` for as long as the node's folder exists.

**Measured:** `local up` with 3 + 3 nodes, 16 shards and four tasks took 1.8 s (one run, dev profile, a shared 32-core
machine).

## Power cuts

A model cut the power at each sync in turn, on real processes, by shutting ext4 down without its journal and clearing the marks. For `init` and `join`, the configuration, the keys and the data were on three
file systems. After each of `init`'s 71 syncs and `join`'s 16, the same command ran again and the node started. After each of the first 34 of `recover --all`, and every third of the rest, it ran again
and the totals were exact. No test is kept. By reading, set-up does not sync the parent of a folder that it makes, and relies on the file system to keep that with the folder, as ext4 did.
