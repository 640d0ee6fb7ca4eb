# A small pool fell behind an idle node

Found by a model tester, on release 0.6.0. 0.8.0 fixed it for HTTP/1.1, unless a far larger pool sent to the same node. It is now [fixed for all](#the-second-fix).

**How it showed.** A proxy with a small HTTP/1.1 pool fell 15 s behind as its rate rose, while the nodes were nearly idle.

**Cause.** [The pace](../../decisions/asking-senders-to-wait.md) judged a sender by the timing of its requests. A pool whose connections come back
after uneven delays is never seen pressed. Its late returns pass a probe, which compares them with a rate that is already throttled.
And its delay counts as rest. So a starved pool got periods of 33 ms. A second, smaller cause shows in the model: a pool that barely
suffices loses to the probes themselves. An earlier reading had cleared them.

## The options for 0.8.0
| Rule | Verdict |
|---|---|
| No period over 8.3 ms | It ends the collapse: a p99 of 71 ms in a prototype. But it gives back all that longer periods gained, for every sender: a relay at 3,000 a second cost 0.35 of what it did under that cap. The tests of 30 entries a second would have to go. |
| Cycles that follow the commits, within a budget of entries | A prototype gave 58 to 63 ms, at 2.6 times the CPU for a roomy pool at 3,000 a second. Eight model tests failed. |
| Wait longer only while the node holds under a tenth of a sender's connections or streams, with no probes | An earlier build, which was lost, gave 98 to 210 ms. It lengthened HTTP/2's tail, since a sender's own limit on streams cannot be seen, and it loosened three tests. |
| Wait longer only if the connection itself rested for five periods | Rejected on paper. It needs no count and is safe beside any other sender, but a proxy that reuses its newest connection could never qualify. |
| Wait longer only while some connection stands idle | Rejected on paper. One health checker's connection defeats it. |
| **Count the HTTP/1.1 pools' connections, and let that overrule the timing** | Built. A period exceeds 8.3 ms only with five connections for each upload that comes in it, so the wait takes a tenth of the pools' capacity at most. Pools that cannot afford even 8.3 ms are not probed. |

The last is the only one built that passes every existing test unchanged. It leaves HTTP/2, relays that speak it, and large pools as they were.
It is a bound on the guess, and does not remove it.

## Measured
Node.js kept 32 connections to one node, and reused the newest after 1 to 51 ms. Its arrivals were random, at a rate that rose every 3 s. Release builds
ran at the same moment, three times, on a machine with four times as much work as cores. Commits took 5 to 8 ms, so with no wait at all this pool
could carry 930 to 1,030 a second.

| p99, ms | 600/s | 800/s | 850/s | 900/s | The Leader's cores |
|---|---|---|---|---|---|
| 0.7.0 | 235, 116, 94 | 797, 437, 377 | 1,358, 907, 1,028 | 2,234, 1,801, 1,773, and growing | 0.10, 0.10, 0.11 |
| Now | 140, 77, 72 | 82, 79, 123 | 156, 99, 166 | 156, 127, 228 | 0.19, 0.19, 0.22 |

**The price** falls on a light load from a proxy that reuses its newest connection, as nginx does. Only connections that it has used count, so it looks
small until a burst or a stall has made it use more. These are one run each, at 1,000 a second with no delay:

| Its limit on connections | 32 | 128 | 512 |
|---|--:|--:|--:|
| The Leader's cores, 0.7.0 | 0.25 | 0.23 | 0.11 |
| Now | 0.32 | 0.30 | 0.18 |

## The second fix
The node read no address, so it counted all pools together, and a large one hid a small one whose turns were uneven. Under HTTP/2 nothing could be counted.
So [the cap was taken after all](../../decisions/a-pace-without-guesses.md), and the guesses were deleted. A proxy that reuses its newest connection now costs what any other does.

**Tests.** `a_sender_that_could_keep_up_with_replies_of_20_ms_does_so_whoever_else_sends`, `a_pool_of_any_size_gets_120_entries_a_second_and_browsers_50`, and
`a_pool_whose_turns_are_uneven_keeps_up_alone_and_beside_others`, which was expected to fail until then.

**The model hid that price at first.** It told the cadence of every connection that a sender may open. Counted as a node counts them, a proxy that
reuses its newest gets 240 entries a second where 30 were asserted, so 0.8.0 had those arms of three tests as expected failures.
