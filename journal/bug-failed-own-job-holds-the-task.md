# A test job that always fails holds up its task

**Found by** a model tester, in the unreleased [fix for a wrong verify key](bug-wrong-verify-key-keeps-costing.md).

**How it showed.** A Helper of other software rejected one valid test, and answered the next one's job with 500 every time. The
task's reports still waited after its key was mended, and the only alarm said to compare the verify key.

**Cause.** The Leader sends an unanswered test again and makes no other, while the earlier rejection stands. It dropped the error.

**Open.** `job_refused` now names the test report and the Helper's error, and the reports go once the Helper answers that job.
If it never does, they expire. These ways round it were weighed, and none was built:

- *Another test report.* The Helper may have counted the first, and control keeps one offset. Every batch over its bucket would
  then be withheld. A fix needs control to keep the offsets of all unanswered tests.
- *The same report in another job.* A Helper may call it a replay though it has rejected it. That reads as a mended key, and real
  reports would be lost.
- *Sending real reports.* While the key is wrong, each is lost.

**Test.** `failed-own-job-holds-the-task` is expected to fail. With `--alarm` it passes.
