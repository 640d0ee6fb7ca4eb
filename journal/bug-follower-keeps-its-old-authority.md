# Open: follower keeps its old authority

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A follower never reads `--ca` again, so after a change of authority it neither prints nor exits.

**Cause.** `src/clients.rs:128`

**Fix.** None has been tried yet.

**Test.** There is none yet.
