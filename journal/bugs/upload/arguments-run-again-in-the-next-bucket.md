# Values in arguments counted twice when run again in the next bucket

**Found by** a model tester, on 0.6.0. The first run had lost its replies, and said to run it again.

**Cause.** Equal arguments in another bucket were taken for a new event.

**Fix.** The second run sends nothing, and names the options for a retry and the file to delete for a new upload.

**What did not work.** Resuming was ruled out, since it would exit with 0 for a new event that it never sent.

**Cost.** A script that repeats its arguments on purpose, with no `--at`, fails after an unfinished upload until someone decides.

**Test.** `tests/cases/upload/arguments-run-again-in-the-next-bucket`.
