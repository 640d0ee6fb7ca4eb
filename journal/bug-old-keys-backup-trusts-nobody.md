# A node restored from an old backup of its keys trusts nobody

**Found by** a model tester, working on nodes. **Open.**

**How it shows.** A node is restored from the `node.toml` and `keys` that were saved when it joined. Every other member in that
`members.json` has been replaced since, so it never reaches its cluster.

**Cause.** It has nothing by which to tell the new members from a removed node, which can sign any certificate with the authority's key.

**What was considered.**

| Way | Why not |
|---|---|
| Believe a seed once no pinned key has answered for a while | A thief on the network path can bring that about, also for a node whose pins are current. |
| Ignore a file that lists fewer than three members | It opens such a node to anyone, and mends only the smallest case. |
| Each node leaves its newest pins with its partners, sealed under its own storage key | Sound if `members.json` gets a version, against a replay. It needs a new file, new calls and a connection to an untrusted node. Not built. |

**Meanwhile.** `status` names the node and the remedy: copy `keys/members.json` from a healthy node, which now counts even beside an old disk.

**Test.** The case `stale-pins backup`, which is expected to fail.
