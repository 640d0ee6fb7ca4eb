# Open: rare stalls and ceilings

Listed by a model, from the limits of release 0.6.0.

**What remains.** Some slow nodes are never called sick. Thousands of stalled HTTP/2 connections delayed new clients. A task outlasts only 127 restores, and rotation stops at 200 keys.

**Outlook.** These are from the journal and the guides.

**Fixed:** [a full disk prevented excusing](../replication/full-voter-prevents-an-excuse.md).

**The rest.** See [slow nodes](../replication/slow-node-is-never-called-sick.md), [restores](../restore/task-outlasts-only-127-restores.md) and
[keys](../keys/rotation-stops-at-200-keys.md). The stalled connections have no test, and no fix has been tried.
