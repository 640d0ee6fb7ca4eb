# The upgrade raised a past hour's bill
**Found by** a model that tested the upgrade from 0.8.0, before the change was released.

**How it showed.** 100 X-Wing reports had each been stored twice. `partner usage` gave 272,800 bytes, and after the upgrade 490,400.

**Cause.** 0.8.0 takes duplicates off at the mean size, which is wrong if sizes differ. The fix for that had each job take its duplicates' extra
bytes off, and the bill assume so. That is untrue of every bucket that 0.8.0 has counted, and nothing stored says which those are.

**Fix.** That fix is undone: it made a plain retry 80% too dear, to mend 12 to 19% among mixed keys. A whole one must store how many duplicates
have been taken off, and use the mean for the rest. `usage-ignores-x-wing --twice` is expected to fail until then.

**Test.** `upgrade-raises-a-past-bill`.
