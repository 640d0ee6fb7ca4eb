# A slow handshake used up the wait for `100 Continue`

**Found by** a model tester, in 0.8.0.

**How it showed.** On a link with a round trip of 420 ms, nginx refused an outbox's upload by its head nine times. The report had left all
the same, and was lost once its bucket was collected. A slower link, of 520 ms, lost nothing.

**Cause.** The wait woke at whole seconds from the request's start, and let the body go if there was a connection by then. Handshakes
of 840 ms left 160 ms of it.

**Fix.** The second begins when the pool gives the request its connection.

**Test.** `a_handshake_of_any_length_leaves_the_server_its_whole_second`.
