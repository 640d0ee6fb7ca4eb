# Uploads that fail under overload (partly open)

## A node resets browsers, with no signal to retry (open)

**Found by** an earlier model-made review. With three nodes on one core and 12,000 browsers a second, many get a reset or a
timeout, and not 503.

**Cause.** A 503 needs a TLS handshake, and the handshake is most of what a browser's upload costs. The connections that a
node has no time for overflow the kernel's queue, or are closed after 5 s.

**No fix was tried then.** [The queues are now longer](../../decisions/overload-at-the-door.md). A node that could answer them all could nearly store them all. Nothing is acknowledged, so nothing that
was promised is lost.

**Test.** `tests/cases/http/overload-resets-browsers --all-answered`, which [is expected to fail](../../decisions/one-outcome-for-each-run.md).

## Stalled strangers keep bulk uploads out

This was [partly fixed later](strangers-starve-bulk-uploads.md).

**How it shows.** With `requests_memory_mb = 8`, 200 strangers that each announce 4 MB, send a quarter and stall make other bulk
uploads wait for 10 s, and some get 503. With the default, 400 made them wait 4 s, and 1,500 got one refused.

**Cause.** Bodies queue for memory in order, and each stranger keeps its turn for up to a second before it counts as stalled.

**Why it stays.** Until it stalls, a stranger is any distant sender, and a node reads no address. Serving the smallest first would
starve large uploads under honest load, and strangers can announce any size. A shorter allowance evicts distant senders, as
`distant_senders_that_outnumber_the_memory_take_turns_and_do_not_evict_each_other` requires it not to. The 503 says to come back,
and uploads of up to 16 KB do not queue. A proxy that buffers requests, as nginx does, keeps stalled ones from the node.

**Test.** `tests/cases/http/stalled-strangers`, which may fail.

## The manual's relay failed uploads around a pause (fixed in the manual)

**How it showed.** With a tenth of the manual's `max_conns` and of its rate, a pause of 1 s got 2 to 3% of 8 s of uploads a 502
from nginx, in each of four runs. All came from 1.1 to 1.5 s after the pause began, when it had ended.

**Cause.** The manual sized the limit by the pause alone. But each request keeps its connection until the new connections have
been made and the backlog has been stored, which took half a second more. The rule now adds a second. At half the rate, which
that rule covers, no upload failed.

**A wrong guess.** That nginx's workers get uneven shares of the clients. `reuseport` changed nothing.

**No test is kept,** since whether a second is enough depends on how busy the machine is.

**Still open.** `overload-resets-browsers --all-answered` demands success or 503 for each browser, as the case first did. It fails:
a model saw about 3,500 of 144,000 reset.
