# Open: small pool falls behind

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A proxy with a small HTTP/1.1 pool can fall 15 s behind as its rate rises, while the nodes are nearly
idle.

**Cause.** Probably `aggregator/pace`. Seen in 2 runs of 2, with an outside client and uneven arrivals. A steady `fleet`
did not show it.

**Fix.** None has been tried yet.

**Test.** There is none yet.
