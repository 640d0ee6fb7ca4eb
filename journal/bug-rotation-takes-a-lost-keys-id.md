# Open: rotation takes a lost keys id

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A rotation takes a lost key's ID, and fresh uploads are refused.

**Cause.** `helper/keys.rs:34`, `background/keys.rs:72`

**Fix.** None has been tried yet.

**Test.** `tests/cases/rotation-takes-a-lost-keys-id`, expected to fail.
