# A killed follower repeated a batch in a file that it could not read

Found by a model tester, working on the clients.

**How it showed.** Its output was a file that root had opened for it. Killed after writing a batch, it wrote that again.

**Cause.** A failure to read the file back was taken for an empty tail.

**Fix.** If the file cannot be read, and has grown by exactly the batch's length, the batch is there. With any other length
it is printed again, which loses nothing.

**Cost.** None.

**Test.** The case `follower-repeats-in-unreadable-file`.
