# `recover` overruled a running node that had joined while this one was down

**Found by** a model tester of the fixes to `recover`.

**How it showed.** l3 died, l4 joined and took its place, and then l1 and l2 were lost. `recover --lost 1,2` on l3 said that no other node ran, and forced every group.
An hour was released with 100 of its 200 reports, all of which l4 held, and `status` was healthy.

**Cause.** `recover` listens for callers, and l4 did call. But l3 had never heard of it, so the call was logged and dropped.

**Fix.** A caller with a certificate from the cluster's authority, whose ID the newest directory neither lists nor calls removed, stops the command. With that node's
`members.json`, it is asked like any other.

**A wrong guess.** That the message could send the operator straight to l4. l3 then runs and does not answer l4, which stops `recover` there.

**What remains.** A node that l3 never knew must call in the 3 s for which it listens. One whose control is down calls three of the members that it knows each second, so in a
large cluster it can be missed, as it is if it is stopped. No more can be done from l3, which has no other way to learn that it exists.

**Test.** `tests/cases/recovery/recover-beside-a-newcomer`. Its first form failed before the fix.
