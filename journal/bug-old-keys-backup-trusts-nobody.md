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
| Each node leaves its newest pins with its partners, sealed under its own storage key | A removed node keeps such a note from when it was a member. A version beside `members.json` stops that replay only for a node whose file is later than the removal. A restored node would then trust any member since its backup, and not only those in it. It also needs a new file, new calls and a connection to an untrusted node. Not built. |
| Order two files by their members, with no version | A node that joins and is removed leaves the file as it was before. |

The restored node knows only its backup, and a node that was removed since knows all that a member knew then. So whatever a true member could show it, such a node can show too.

**Meanwhile.** `status` names the node and the remedy: copy `keys/members.json` from a healthy node, which now counts even beside an old disk.

**Test.** The case `stale-pins backup`, which is expected to fail.
