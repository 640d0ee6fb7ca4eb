# Open: second voter is not replaced

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A cluster has three voters and two spares. Its first three machines are lost one by one, each long
after the last. A spare takes a silent member's place after 30 s, so control must be on both spares by the time of the
third loss, and outlast that as the other groups do.

**Cause.** `recovery/inquiry.rs:132`. The second may have no safe fix.

**Fix.** None has been tried yet.

**Test.** `tests/cases/second-voter-is-not-replaced`, expected to fail.
