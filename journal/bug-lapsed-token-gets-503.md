# A lapsed token gets 503 for ten minutes after an outage (open)

**Found by** a model-made review of [the fix for replaced tokens](bug-replaced-token-keeps-working.md), from reading the
code. It has not been reproduced.

**How it would show.** After an outage, a follower whose token has lapsed does not read its credential again for ten
minutes.

**Cause.** An old token gets 503, and not a refusal, while the time is in doubt.

**No fix was tried.**

**Test.** None yet.
