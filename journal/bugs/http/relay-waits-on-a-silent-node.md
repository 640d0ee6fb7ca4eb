# Behind the manual's relay, one silent node failed a third of all uploads

Found by a model tester, working on the clients. The manual's block has been so since relays were added.

**How it showed.** With one of three Leader nodes paused or without power, 10 of 30 single tries got no reply, and `upload` of a file failed.
Browsers do not try again. No acknowledged report was lost.

**Cause.** The block set no timeouts, so nginx waited 60 s before it went on to another address, and a client waits 15 s.

**Fix.** 2 s to connect, and 11 s to send or read, which is just over the 10 s for which a node tries to store an upload.

**Also tried.** `max_fails=1` made the tester's uploads fast, but nginx counts a 503 as a failure, so a moment of overload would take every address
out for 10 s. `least_conn` gained nothing that showed, and would draw requests to nodes that fail fast. The manual's haproxy has health checks.

**Cost.** While the node is silent, a third of the uploads take 2 s longer, or 11 s on a connection that was kept. A file of 600 lines under DAP-09 took 41 s.

**Test.** The case `relay-waits-on-a-silent-node`, which had 8 of 12 accepted with the old block.
