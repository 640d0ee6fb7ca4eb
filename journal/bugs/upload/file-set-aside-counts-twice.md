# A stopped upload counted twice if the next file took its name

**Found by** a model tester, who tried to break the fix of `stopped-part-of-a-file-counts-twice`.

**How it showed.** A job moved a stopped upload's file aside, uploaded the next under that name, and retried the first. 130
lines counted as 230.

**Cause.** The state was forgotten once its path no longer had its lines.

**Fix.** That of an upload which was stopped at its end stays until it is run again.

**Test.** `tests/cases/upload/file-set-aside-counts-twice`.
