# After an outage, a follower kept showing a lapsed token for ten minutes

**Found by** a model-made review of [the fix for replaced tokens](replaced-token-keeps-working.md), from reading the
code.

**How it showed.** The follower's file held the new token, but it printed nothing while the Leader doubted the time.

**Cause.** An old token gets 503, and not a refusal, while its overlap may be over. The follower read its credential again
only after a refusal.

**Fix.** It reads the file after every passing failure too, and takes it up if the token is another.

**Turned down.** Refusing such a token. A step of the clocks would then stop collectors whose overlap is not over.

**Cost.** One read of a file for each failed poll. Other collectors still get 503 with the old token, and are served at
once with the new one.

**Test.** The case `lapsed-token-stalls-follower`.
