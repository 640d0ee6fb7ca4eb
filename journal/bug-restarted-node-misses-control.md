# A node that starts while it cannot call control's triple holds every hour (open)

**Found by** a model tester, who tried to break the detour through partners. Of six Leader nodes, one of the second triple
reached its partners but none of control's nodes, and restarted. Uploads went on, and no hour was released until the link was
mended or the node was stopped. Nothing was lost, and `status` named the node.

**Cause.** The detour brings the metadata, but not the time: `Core::ask_witnesses` calls control's voters directly. A fresh
process without a first reading cannot work its lane. Its partners hand it that lane all the same, and sound nodes keep storing
reports there.

**No fix has been tried.** A node with no cluster time could stand back while a partner has one, or ask for clocks through its
partners.

**Test.** `tests/cases/restarted-node-misses-control`, which is expected to fail.
