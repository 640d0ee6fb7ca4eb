# Open: old copies reuse a key id

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After old copies, a new key takes a lost key's ID, and acknowledged uploads are rejected.

**Cause.** `control/restores.rs:104`, `keys.rs:339`

**Fix.** None has been tried yet.

**Test.** `tests/cases/old-copies-reuse-a-key-id`, expected to fail.
