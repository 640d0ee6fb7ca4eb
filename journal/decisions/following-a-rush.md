# A follower that lets a rush pass, and a name whose first address hangs

## The follower
`collect --follow` waited at an hour that was below its minimum, with a request standing. After an outage 10,000 late
reports arrived in 10 s. The Leader seals a requested batch the moment that it has its minimum, so 1,751 counted and 8,249
were refused.

| Option | |
|---|---|
| The Leader holds back every seal while the count grows | It would help other collectors too. But every collection would wait for a second count, and a plain `collect` under steady late traffic would wait for the whole limit. Not built. |
| The follower withdraws when the stage leaves `short` | It polls once a second, and the Leader counts more often than that. It loses the race. Not built. |
| The follower asks only after the next bucket has ended | It needs nothing from the Leader, but delays results by an hour, and a rush can come then too. Not built. |
| A preview that closes nothing, and no standing request while the count moves | Kept. It stores nothing, and any other Leader answers 404, which means "go on as before". |

The preview gives a count only once the batch has its minimum, when the collector could have had it by collecting.

A follower that starts in mid-rush has never seen the hour short, so even a still hour is watched for a second. That is the
price: catching up on a week of hours takes three minutes longer. The second shrinks with short buckets, or a follower of
one-second buckets would never catch up. One race remains. To join a short hour to the next, the follower still asks for
it once, since only a request reveals an overlap or an expiry, and a rush that fills it during that one poll closes it.

## The address
A stopped process's kernel still completes TCP handshakes, so the connector never moved on to the name's other addresses,
and nothing was aggregated. The addresses now race through TLS as well, 250 ms apart, in a random order.

Remembering bad addresses was the first plan. It needs an expiry and a rule for when all are bad, and saves only 250 ms on a
third of new connections. What could not be left out was the pool: each kept connection to the hung node costs a whole
timeout of its own. So one timeout replaces the pool, and a 5xx ends its connection, which lets a retry reach another node.
