# With the wrong authority, `collect` retried for ever

Found by a model tester, working on the clients.

**How it showed.** It waited without end, as for an outage.

**Cause.** A failed handshake was one more failure to connect.

**Fix.** A collector that has never had a reply fails once its addresses have shown certificates that no trusted authority
signed. One that has had a reply goes on waiting, since its authority is right. Uploads still retry, since a final error
would make a program drop reports behind a captive portal.

**Cost.** A follower that starts during such a fault exits.

**Test.** `options_that_would_be_ignored_and_a_wrong_authority_are_refused`.
