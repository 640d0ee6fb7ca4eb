# Open: restore on fast clocks closes the leader

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The Helper is restored, without --lost-at, on new machines whose clocks are 30 days ahead for their
first few seconds. The Leader's clocks are right all along. Once the Helper's are right too, the first bucket that
begins after that must take uploads and give a total.

**Cause.** `era.rs:28`, `exchange.rs:177`, `losses.rs:131,298,333`

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore-on-fast-clocks-closes-the-leader`, expected to fail.
