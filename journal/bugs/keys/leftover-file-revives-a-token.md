# A leftover `.new` file brought back a revoked token

Found by a model tester, following up leads.

**How it showed.** A killed `key rotate-admin` left its token in `admin.toml.new`. That token was reset, and the next
rotation put it in force again.

**Cause.** Each rotation first finished the one before by sending its token, and control cannot tell a new token from one
that it has dropped.

**Fix.** A leftover token is never sent as a new one. `rotate-admin` takes it into the profile only if the cluster holds it,
since it may then be the only one that works. The rotation then replaces it like any other.

**Cost.** One more call, if there is a leftover.

**Test.** `a_token_that_was_left_staged_and_then_revoked_stays_revoked`.
