# A node restored from an old backup of its keys trusted nobody

**Found by** a model tester, working on nodes.

**How it showed.** A node was restored from the `node.toml` and `keys` that were saved when it joined. Every other member in that
`members.json` had been replaced since, so it never reached its cluster.

**Cause.** It had nothing by which to tell the new members from a removed node, which can sign any certificate with the authority's key.

**Fix.** From format 5, each node gives its partners and control's voters a pass, sealed under its storage key, which names the holder's key and
the directory's version. A member that is refused shows its pass with its directory. The pass counts only if it is newer than the node's own
directory and than its floor, a file beside the keys that is raised at each revocation. So a node with current keys trusts no more than before.

| Also weighed | Why not |
|---|---|
| Believe a seed once no pinned key has answered for a while | A thief on the network path can bring that about, also for a node whose pins are current. |
| Ignore a file that lists fewer than three members | It opens such a node to anyone, and mends only the smallest case. |
| Order two files by their members, with no version | A node that joins and is removed leaves the file as it was before. |

**Cost.** A restored node trusts any node that has been a member since its backup, where it trusted those in the backup. Each node makes about five
calls each ten minutes, and one synced write in `keys_dir` at each start and revocation.

**What remains.** A member that has never run beside the node has no pass, and can show nothing that a removed node could not. If all its partners and
control's voters are such, `status` names the remedy: copy `keys/members.json` from a healthy node.

One way is left, and was not built: a member could sign each newcomer's key, and control keep those signatures for good, so that a chain leads from any old pin to today's. A
removed node could then sign for strangers too, before any node that has not heard of its removal. That widens trust to spare the copying of one file, and nothing is lost meanwhile.

**Tests.** The case `stale-pins backup`, and in `hosts::access` those with a pass. `a_node_with_old_keys_trusts_a_member_that_it_has_never_run_beside`
is expected to fail.

**Still open.** Such a node has to join again. `stale-pins backup --unaided` demands that it comes back by itself, as the case first
did, and is expected to fail.

The passes above were removed before 0.6.0, since they left a second remedy necessary. In 0.7.0 a model weighed one more
design, and did not build it: control draws a secret at each revocation and keeps them all, a node stores the latest
beside its keys, and any member proves that it knows that one. It would cover every later member. But it changes the
handshake between nodes, and a node that has heard of a removal must drop its secret before it has the next. The case is
not free to fix: all that its newer member can show, a member that was removed after the backup can show too. Nothing is
lost meanwhile, and `status` names a remedy that works.
