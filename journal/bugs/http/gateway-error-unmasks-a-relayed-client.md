# One 503 showed the Leader a relayed client's address

**Found by** a model tester, on 0.6.0. The client at once asked the Leader itself for the gateway's key, so the Leader could tie a
chosen report to an address.

**Cause.** Any failure at the relay made the key suspect. The gateway's word that the key was closed, and a short `max-age`, had
the same effect.

**Fix.** The key is fetched once a day, whatever any reply says. The first report after that fetch can still be guessed, unless
the key is pinned.

**What did not work.** A random delay before the fetch was ruled out, since the same report would follow it at once.

**Cost.** After a key is closed by force, a relayed client fails for up to a day, or until it starts without saved keys. Its error
says so.

**Test.** `tests/cases/http/gateway-error-unmasks-a-relayed-client`. Also
`the_gateway_s_key_is_fetched_once_a_day_whatever_the_leader_says`.
