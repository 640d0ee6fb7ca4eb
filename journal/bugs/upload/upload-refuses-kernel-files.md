# `upload` refused files in /proc and /sys

Found by a model tester, checking the fixes of this release.

**How it showed.** It called them cut short or half written.

**Cause.** The guard against a changing input, new in this release, trusted a file's stated length.

**Fix.** A small file that takes up no blocks is read once and held, as a pipe is.

**Cost.** None.

**Test.** `a_file_that_states_no_length_is_read_whole`.
