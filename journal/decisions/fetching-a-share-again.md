# The first copy of a share is stored, and can be fetched again

## The problem

Only the collector can decrypt the Helper's share. With other software, 0.5.0 compared up to three copies, and fell back on two
timers and a test job if no second came. Janus encrypts each reply afresh, so there the comparison protected nothing. Two copies that
were damaged alike were stored for good, as the case `damaged-share-is-fetched-again` shows on 0.5.0.

## The options

| Option | Outcome |
|---|---|
| Keep comparing, and add a way to fetch again | Two mechanisms for one fault, and two or three requests for each batch |
| Fetch again for each collection job | A sound share could be replaced unasked, and collecting again would need the Helper. |
| Overwrite the stored result | Results lie in packs that are never rewritten, and a damaged second copy would destroy a sound first. |
| **Store the first copy, and let an operator put a second beside it** | Chosen. It takes one request for each batch. |

The cost is that one damaged reply from a Helper that repeats its bytes now needs `task refetch`, where the comparison caught it.
`collect` names that command. A Helper has five seconds to answer it, since an admin call has seven.

## A result that the Helper has lost

After `recover control`, a Helper's shards can have dropped the sums of a batch that its control takes to be open. It answered as in an
outage, until the batch expired. The obvious fix was a refusal with a receipt, but a Leader of 0.5.0 takes each of those for an
expiry, and its followers would skip the hour as expired. So the refusal is a bare 410, and the Leader then makes the inquiry for the
share, whose empty answer has a MAC. That also passes a proxy that strips headers. By its code, a Leader of 0.5.0 waits as before.

Both changes together deleted 363 product lines and added 435. About 130 of each are the share's requests, which moved to a file of their own.
