# A client could not connect over a round trip of 2 s

**Found by** a model tester, on 0.6.0. Every try timed out, where curl got through.

**Cause.** The limit for a TCP connection never grew.

**Fix.** After a connection that took 2 s or timed out, the next gets 5 s. The handshake's 10 s still bound the round trip at
under 5 s.

**Cost.** A silent address takes 5 s to fail from its second try on.

**Test.** `tests/cases/http/no-connection-over-a-long-queue`.
