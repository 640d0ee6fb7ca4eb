# Open: rare stalls and ceilings

Listed by a model, from the limits of release 0.6.0.

**What remains.** A full disk prevents excusing. Some slow nodes are never called sick. Thousands of stalled HTTP/2 connections delayed new clients. A task outlasts only 127 restores, and rotation stops at 200 keys.

**Outlook.** These are from the journal and the guides.

**A full disk prevents excusing.** Dropping that condition was turned down, by reasoning. Taking a voter back needs a write on both others. A leader cannot tell from a heartbeat whether an unfit voter is only full, or has a failed disk or is
recovering. Beside a failed one it would shun the third and never commit that, so the group would stay down after the third's return.

**The rest.** See [slow nodes](../replication/slow-node-is-never-called-sick.md), [restores](../restore/task-outlasts-only-127-restores.md) and
[keys](../keys/rotation-stops-at-200-keys.md). The stalled connections have no test, and no fix has been tried.

**Test.** `a_voter_can_reboot_beside_a_full_one_while_the_third_is_down` is expected to fail.
