# Open: old built in key is forgotten

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** With X-Wing, the Leader forgets a built-in key after eight rotations.

**Cause.** `lost_keys.rs:64`, `keyless.rs:99`

**Fix.** None has been tried yet.

**Test.** `tests/cases/old-built-in-key-is-forgotten`, expected to fail.
