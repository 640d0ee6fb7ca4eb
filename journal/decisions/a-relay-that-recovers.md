# A relay that recovers, and a client that does not believe a filter

## The relay
After a pause of a second, the manual's nginx made handshakes without end. The first guess was that `keepalive 512` closed the
connections that the pause had opened, and that a larger pool would cure it. That was half of it.

Four nginx workers, the fleet and 3 + 3 nodes shared 8 busy cores. The Leader was frozen for a second, 8 s into a run of 25.

| nginx | 10,000 a second | 5,000 a second |
|---|---|---|
| `keepalive 512` | The fleet had not finished 20 s after the end. | The same, with about 2,000 new connections a second throughout. |
| `keepalive 16384` | The same. | Not run. |
| And `max_conns=1000` | All accepted, 72% at the first try. No new connection after 3 s. | All accepted, 87% at the first try. None after 13 s. |

nginx opens a connection for each request that finds none idle, and a handshake costs many requests. So once it is behind, its demand for
connections grows faster than its pool, even from a cold start. A limit ends that, at the price of a quick 502 for the excess. At
10,000 a second this machine had no CPU to spare, so the 72% says more about it than about the limit.

## The client
The collector already took a reply that is no problem document for an outage. That rule now serves uploads and fetches of keys too.
Its relative was worse: under DAP-09 any 2xx counted as stored, so a captive portal's page lost the report in silence.

A relay may also replace the gateway's word on a closed key with its own 502. Any failure outside the encryption now has the key fetched again,
at most every 5 s. The old key stands in if the Leader cannot be reached, so a relay's outage does not become two.

## Waiting instead of refusing
The limit alone fails a quarter of the first tries, and browsers make no second. Ten thousand requests must wait somewhere, and stock nginx has
neither a queue nor HTTP/2 towards a server that carries several requests at once. `limit_req` delays a request only once, and by its place in
line, so the first would come back during the stall. `auth_delay` sleeps for a fixed time, and `error_page` can loop through it.

With that and `max_conns=200`, at 10,000 a second on 8 cores, the relay caught up 0.6 to 0.8 s after a stall of one second. 99.97%, 99.06% and 100%
passed at the first try, with three waits; the manual now allows four. Those runs had priority over the machine's other work. Without it, at
a load of 60 on 32 cores, they gave 96.5% and 69%: opening the pool took up to 8 s. With the old limit and no wait, the same run had not ended after 100 s.

Four later runs, with four waits and the longer period, had priority too, at loads of 65 to 105. They gave 100%, 96%, 94% and 71%, and the first
three caught up within 1.3 s. In the three that missed, the relay had been started cold and was still behind when the stall came.

## Waits of six lengths
Requests that were refused together came back together a second later, and only a pool's worth passed. Each now has one of six waits, from 0.4 to 1.4 s,
and five tries. A wait in a subrequest would allow ten, but nginx checks no login there.

The case was at fault too: one thread of the fleet could not read 10,000 of nginx's replies a second. With four, five runs caught up in 0.7 to 1.2 s, and 99.8% to 100%
passed at the first try, with a 99th percentile of 1.7 to 2.7 s. Two runs of the old waits, in turns with two of those, gave 79% and 100%, and 13.7 and 3.0 s.
Earlier, on a starved machine, the new waits gave 64% and 97%, and the old ones 57% and 37%. So a relay still needs CPU to spare.
