# Where the time goes

**The question for many machines.** Does a Leader of 15 nodes with 8 cores take a million values a second as pings,
through a zone's loss and across regions, and what binds each phase? That is 120 cores and 15 disks and links, which
one 32-core machine does not have. Overload needs only three nodes a side.
