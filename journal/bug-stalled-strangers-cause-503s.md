# Open: stalled strangers get bulk uploads a 503

Found by a model, which put back what a loosened test had once demanded.

**How it showed.** With 200 strangers that stall large uploads, three of a client's ten or eleven bulk uploads got 503. The
case had been changed to allow that.

**Cause.** From reading: the stalled bodies hold the node's memory for requests.

**Fix.** None has been tried.

**Test.** `stalled-strangers --all-served`, which may fail.
