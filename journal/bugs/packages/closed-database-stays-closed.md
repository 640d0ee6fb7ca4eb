# A closed database stayed closed

**Found by** a model tester, on 0.6.0. After a connection to IndexedDB ended with no event, every call failed.

**Cause.** Only an event made the package connect again.

**Fix.** It connects again if a transaction cannot begin.

**Cost.** None.

**Test.** `tests/cases/packages/closed-database-stays-closed`.
