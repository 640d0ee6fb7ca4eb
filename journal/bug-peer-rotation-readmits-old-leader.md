# Open: peer rotation readmits old leader

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A routine `key rotate-peer` lets an earlier Leader spoil batches again.

**Cause.** `control/tokens.rs:133` clears `successor`.

**Fix.** None has been tried yet.

**Test.** `tests/cases/peer-rotation-readmits-old-leader`, expected to fail.
