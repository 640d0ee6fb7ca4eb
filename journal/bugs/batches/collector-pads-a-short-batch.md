# A collector can pad a short batch, and read it

Found by a model tester in an earlier round. A collector uploaded 100 valid reports of its own into an hour that was
below its minimum, collected the hour, and subtracted them. That left the real clients' count and values.

**This is open, and no aggregator can close it.** An upload carries no credential, and a valid report is made from public
keys alone. So an hour with one real report and 100 of the collector's is, byte for byte, an hour that 101 real clients
could have sent. Any rule that withholds the first withholds the second. The defences are outside DAP: authenticating
clients, or adding noise.

**Ways that need no valid upload** were looked for by reading every reply that a collector can get:

| Reply | What it depends on |
|---|---|
| The stage `short`, and `invalidBatchSize` | Only whether the interval is below the minimum, and whether anything is pending. Junk cannot move that threshold. |
| How long a seal is held | Nothing until the minimum is reached, and then only the count rounded to a power of two. |
| An upload's reply | Not whether it is a duplicate, nor how many came before it. |
| The Helper's refusal | Nothing that the collector chooses, but for the interval. |

A collector can ask whether any interval is short, and withdraw the request before it is sealed. That tells it one bit
about the count for each interval, which a result would tell it too, and nothing about any value.

**Test.** `padding::a_collector_that_pads_a_short_batch_learns_no_measurement` in the simulator is expected to fail.
