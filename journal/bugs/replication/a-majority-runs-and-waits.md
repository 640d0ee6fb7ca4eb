# Open: a majority runs and waits

Listed by a model, from the limits of release 0.6.0.

**What remains.** A majority runs and waits: a reboot within 30 s of a death, a lone founder, a lost disk during a swap, links of over 450 ms.

**Outlook.** Each is safe. None may be fixed at the cost of a right answer.

**Fixed: a reboot just after 30 s.** The excuse only began at `excuse_after_secs`, and then took a look of up to 2 s and two commits. It now begins 5 s earlier, if the limit is 10 s or more.
The cost is that a node which is away for 25 to 30 s must be taken back too. The test is `one-down-one-reboots --sharp`.

**No safe fix, by reasoning.** A node that reboots before the excuse looks just like an old copy that forgot a commit with the dead one. A shorter
`excuse_after_secs` narrows that, at [a price](../../decisions/excusing-a-silent-voter.md#the-trade-off). A founder that reboots alone looks just like an old copy of one whose cluster has grown.

**Not tried.** The lost disk during a swap, which only the model has shown, and links of over 450 ms.

**Test.** `a_voter_can_reboot_just_after_another_has_died` is expected to fail.
