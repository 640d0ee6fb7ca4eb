# A follower replaced the link that named its position

Found by a model tester, working on the clients.

**How it showed.** The position file was a link into a lasting folder, made anew at each start, as a container might. The target was never written,
so each start printed every batch again.

**Cause.** A position is replaced by a rename, which replaces a link and not its target.

**Fix.** The follower refuses a link, and says to name the file or link its folder. To follow it would let whoever can write the folder aim root's
writes, and the lock beside the link would not keep out a follower of the target.

**Elsewhere.** The commands that rotate a token also replace a profile or credential that is a link. The name that the user gave then has the new token, and they were left alone.

**Cost.** A program that gave a link must name its target.

**Test.** The case `follower-repeats-after-a-restart --link`, which failed without the fix.
