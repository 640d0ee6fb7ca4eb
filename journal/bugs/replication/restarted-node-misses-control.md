# A node that starts while it cannot call control's triple held every hour

**Found by** a model tester, who tried to break the detour through partners. Of six Leader nodes, one of the second triple
reached its partners but none of control's nodes, and restarted. Uploads went on, and no hour was released until the link was
mended or the node was stopped. Nothing was lost, and `status` named the node.

**Cause.** The detour brought the metadata, but not the time: `Core::ask_witnesses` called control's voters directly. A fresh
process without a first reading cannot work its lane. Its partners hand it that lane all the same, and sound nodes keep storing
reports there.

**Fix.** From format 5, a node to which most of control's voters give no reading asks its partners for each missing one. The majority rule is
unchanged, and a reading that took too long is dropped as before. Standing back was the other way, but the node would then take no uploads.

**Cost.** While control's voters are down, up to six more calls for each reading, and up to a second more.

**Test.** The case `restarted-node-misses-control`.
