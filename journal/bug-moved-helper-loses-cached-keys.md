# Open: moved helper loses cached keys

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** During a Helper's move, an upload for a key that is gone is acknowledged, and holds up its batch.

**Cause.** Answer 503 during a move. The Leader should be told of one: its old guess also refused uploads in plain
outages, and browsers do not retry.

**Fix.** None has been tried yet.

**Test.** `tests/cases/moved-helper-loses-cached-keys`, expected to fail.
