# A follower skipped or merged hours beside a batch that never got a result

**Found by** a model, from a model tester's lead, and shown on real processes.

**How it showed.** Another collector had asked for two hours, and the Helper was about to refuse that batch. A follower that started in the second hour named it
as skipped, although it could be collected alone a little later. If the refusal came during the follower's search, it closed three hours as one batch, for good.

**Cause.** The follower took `batchOverlap` for final, and searched for the batch's edges with requests that "can close nothing". Since format 5 a batch with no result can
give way, and the search's next request was then sealed.

**Fix.** The Leader marks an overlap as not final, with the stage `closed`, unless the interval has a collected bucket. A follower already waits on such a refusal,
and the library now makes the job again for each poll. So it skips and searches only beside results, which never go away.

**What was turned down.** Asking for the single bucket again before each request of the search only narrows the window.

**Cost.** A follower that meets another's unfinished batch waits until that has a result, is refused or expires. Each such refusal takes a read of control. Behind a proxy that strips
`splitsum-stage` the follower cannot tell, and goes on as before.

**Test.** The case `follower-meets-an-unfinished-batch`, with and without `--late`.
