# A file that was cut short during an upload gave half a line

Found by a model tester, working on the clients.

**How it showed.** A file was rotated by copying and truncating while its upload waited out an outage. The total was wrong,
since the front half of one number was sent.

**Cause.** The file is read twice, and the second reading took the end of its buffer for the end of a line.

**Fix.** The first reading keeps a hash of each 256 KB, and the second hands on only whole blocks that match. That covers a
file that is rewritten too. A last line without an end, which has since grown, is refused. A read error also no longer hides
among the lines that `--lines` leaves out.

**What did not work, or was turned down.** A private copy would put measurements on disk. Comparing the file's length and
time before each read leaves a race.

**Cost.** Two BLAKE3 passes over the input, and 32 bytes for each 256 KB.

**Test.** `a_file_that_changes_after_its_check_gives_no_line_that_was_not_checked`.
