# The upgrade raised a past hour's bill
**Found by** a model that tested the upgrade from 0.8.0, before the change was released.

**How it showed.** 100 X-Wing reports had each been stored twice. `partner usage` gave 272,800 bytes, and after the upgrade 490,400.

**Cause.** 0.8.0 takes duplicates off at the mean size, which is wrong if sizes differ. The fix for that had each job take its duplicates' extra
bytes off, and the bill assume so. That is untrue of every bucket that 0.8.0 has counted, and nothing stored says which those are.

**Fix.** The first try undid that fix. But a lane that stalls stores duplicates unasked, so the mean then made bills wrong by 12 to 19%, and by
another amount in each run. Now a job takes its duplicates out of the measured reports altogether, both their number and their bytes. Since
format 8 a lane measures every report, so more measured than billed reports shows duplicates that are still in, and only those get the mean.
A range that also has reports from before format 8 hides that many of them, which then count as of the usual size.

**Test.** `upgrade-raises-a-past-bill`.
