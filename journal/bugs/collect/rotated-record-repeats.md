# A follower's rotated record got a batch twice

Found by a model tester, on release 0.6.0.

**How it showed.** The follower ended while it printed a batch, the record was renamed, and the next follower wrote the
batch again: 500 reports of 400.

**Cause.** The entry stayed in the position until standard output had it too, and the next follower looked for it only
in the file that then had the record's name.

**Fix.** While an entry is unwritten, the record has a second name, `FILE.appending`. The next follower looks there,
wherever the file has gone. A line that is cut short in a rotated file is removed, and written whole to the new one.

**Wrong guesses.** Noting in the position that the record has the line leaves a kill between the two writes. A stored
inode number can be used again once the rotated file is compressed.

**Cost.** A hard link for each entry. The record must be on the position's file system, and that must have hard links.

**Test.** `tests/cases/collect/rotated-record-repeats`.
