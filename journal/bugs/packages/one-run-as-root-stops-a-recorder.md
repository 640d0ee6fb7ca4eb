# One run as root stopped a recorder

**Found by** a model tester, in release 0.8.0.

**How it showed.** After `sudo -E`, the user's ticks failed for good, since root owned `flush.lock`.

**Cause.** New files belonged to whoever made them.

**Fix.** What root makes goes to the owner of the folder that it is in. Only a file that the call has just created is given away, so a planted link gains
nothing. A lock that root has left under 0.8.0 is opened for reading, or replaced.

**Test.** The case of this name.
