# An older command's reset failed, and had acted

**Found by** a model tester, on release 0.8.0.

**How it showed.** The last release's `key reset-admin` exited with 1 against a raised cluster, but had shut out every other token.

**Cause.** A reset takes no turn, so it missed the check that refuses a caller which cannot read the cluster's format.

**Fix.** It has the same check.

**Test.** `old-reset-admin-fails-but-acts`.
