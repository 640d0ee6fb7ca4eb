# Open: restore strands a bucket that was ahead

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A bucket that a Helper's restore leaves open mismatches, if the Leader runs other software.

**Cause.** `losses.rs:155,308` omit the five minutes' lead. The case uses 0.5.0. Other software has the bug too, so give
it a stand-in.

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore-strands-a-bucket-that-was-ahead`, expected to fail.
