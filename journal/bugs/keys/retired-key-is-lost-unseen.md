# A retired key was lost unseen

**Found by** a model tester, who tried to break [an earlier fix](lost-key-burns-a-later-drafts-backlog.md).

**How it showed.** A Helper of other software rotated, and later lost the retired key with no outage. One client in five still
had it. 600 of 3,000 acknowledged reports were rejected, with no alarm.

**Cause.** The test before a job used the key that the Helper advertised, whichever keys the job's reports were for. A retired
key was tested only when a new one appeared, or after a job with more rejections than acceptances.

**Fix.** That test now covers each known key that the job names and the Helper no longer advertises. Jobs share a pass only if
it covered their keys. A job that is taken up again also looks for lost keys after the test. It looked only before, so it
would have gone although its own test had recorded the loss. That was found by reading, and has no case of its own.

**Cost.** One more test job for each retired key in a job. A key that the Helper has deleted on purpose looks the same, so the
jobs that name it wait, with their other reports, until `key abandon`. One upload can cause that, once for each such key.

**Test.** `retired-key-is-lost-unseen`.
