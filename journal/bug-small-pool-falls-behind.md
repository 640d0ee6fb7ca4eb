# Open: small pool falls behind

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A proxy with a small HTTP/1.1 pool can fall 15 s behind as its rate rises, while the nodes are nearly
idle.

**Cause.** Probably `aggregator/pace`. Seen in 2 runs of 2, with an outside client and uneven arrivals. A steady `fleet`
did not show it.

**Attempt.** A model played 480 small pools with random arrivals in `pace/tests.rs`, with today's periods and with none
over 8.3 ms. Four were clearly worse today, all near their pool's capacity. The worst had a p99 of 947 ms against 64.
It settles on entries 5 ms apart, so a request takes 10 ms where 8 are possible. The probes are not the cause: ignoring
their outcome changed nothing, and leaving them out made it worse. This may come from the model's fixed times, and need
not be what the tester saw.

On real processes, Node's client with 8 connections to each node fell 2 s behind at 80 uploads a second on each. The
machine had twice as much work as cores, so that shows no cause.

**Fix.** None. There was no time to go on, and no quiet machine.

**Test.** `a_pool_that_barely_suffices_keeps_up_with_random_arrivals`, expected to fail.
