# A stopped upload counted twice if another part of its file went first

**Found by** a model tester, before 0.7.0. No release had it.

**How it showed.** Two uploads of one file's halves got SIGTERM as they ended. Both were run again, and the second half counted twice.

**Cause.** An upload with nothing left to send was forgotten by the next one from its file that had other lines or another time.

**Fix.** Its state stays for as long as the file has its lines. The exception is an upload that was refused under a time such as
`now`, and whose lines are given another `--at`, which is the manual's way out.

**Cost.** A small file stays for each such upload that is never run again.

**Test.** `tests/cases/upload/stopped-part-of-a-file-counts-twice`, and
`an_upload_that_was_stopped_at_its_end_outlasts_one_of_the_same_lines_for_another_time`.
