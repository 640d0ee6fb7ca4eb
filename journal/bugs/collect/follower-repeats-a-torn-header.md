# A follower printed its whole CSV header after half of one

Found by a model tester, working on the clients.

**How it showed.** A disk filled in the middle of the header, in a file that already had lines. After a restart the header read `stastart,end,…`.

**Cause.** The follower compared the header with the file's last bytes, as many as a header has. Half a header matched only at the start of the file.

**Fix.** It compares the last line among those bytes.

**Cost.** None.

**Test.** The case `follower-repeats-after-a-restart --torn-header`, which failed without the fix.
