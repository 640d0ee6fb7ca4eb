# Open: rare stalls and ceilings

Listed by a model, from the limits of release 0.6.0.

**What remains.** A full disk prevents excusing. Some slow nodes are never called sick. Thousands of stalled HTTP/2 connections delayed new clients. A task outlasts only 127 restores, and rotation stops at 200 keys.

**Outlook.** These are from the journal and the guides.

**A full disk prevents excusing.** Dropping that condition was turned down, by reasoning. Taking a voter back needs a write on both others. If the full one runs
out of its last bytes meanwhile, the group would stay down after the third's return, with no reboot at all. A fix needs such a voter to give up its mark, so that it
[counts as empty](bug-long-loan-never-arrives.md), without stopping the compaction that frees its disk.

**The rest.** No fix has been tried, and none has a test.

**Test.** `a_voter_can_reboot_beside_a_full_one_while_the_third_is_down` is expected to fail.
