# With `keep_results`, a Helper deleted a share that its Leader never got

**Found by.** A model that tested release 0.6.0.

**How it showed.** A Leader was killed during a collection and stayed down for a weekend. The batches whose shares had
been released but not stored gave no result.

**Cause.** The Helper counted `keep_results` from its own release, which does not show that the Leader has the share.

**Fix.** From format 7 on, a Helper keeps a share for at least the task's `expire_after`, by which the Leader has given
the batch up.

**What did not work.** Two other ways were weighed and not built. Making the share again would draw its noise twice.
Waiting for the Leader's word would keep the shares of other software's Leaders for good.

**Cost.** A Helper's encrypted shares stay for longer: by default 90 days. A Leader's results go as before.

**Test.** `tests/cases/partners/helper-deletes-a-share-before-the-leader-has-it`.
