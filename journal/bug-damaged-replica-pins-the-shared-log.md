# A damaged replica keeps finished reports in the shared log (open)

**Found by** a model tester, from reading the code.

**How it would show.** While a replica is too damaged to open, other groups' finished reports stay on that node's disk
until it is rebuilt.

**Cause.** The replica's records in the [shared log](shared-log.md) may be the last copy, so they stay, and with them
all later ones, up to 96 MB.

**No fix was tried.**

**Test.** None yet.
