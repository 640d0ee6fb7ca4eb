# A test job that always failed held up its task

**Found by** a model tester, in the unreleased [fix for a wrong verify key](../keys/wrong-verify-key-keeps-costing.md).

**How it showed.** A Helper of other software rejected one valid test, and answered the next one's job with 500 every time.
The task's reports still waited after its key was mended.

**Cause.** The Helper may have counted that test, and control kept one offset. So no other test could be made.

**Fix.** Control keeps the offsets of up to six tests in doubt. One that fails again while a plain test job is answered is
given up for a new one. A batch is asked for with each subset of those that it may hold, and the Helper's checksum picks the
right one.

**What was weighed.** The same report in another job may be called a replay though it was rejected, which reads as a mended
key.

**Cost.** Up to 128 requests for such a batch's share. After five tests are given up, the sixth is resent until it is
answered, with `job_refused`.

**Test.** `failed-own-job-holds-the-task`, also with `--counted`.
