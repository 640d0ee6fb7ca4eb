# The uploads of evicted connections waited for the ledger, charged to nobody

**Found by** a model-made run of the checks. `thousands_of_stalled_clients_take_under_150_megabytes` once saw 157 MB, where 113 to 129 is usual with four streams a connection.

**Cause.** Each stalled stream of an evicted connection gets a handler, which counts it as `too_slow`. That handler waited until the count was written, as for a final refusal. Its
connection had gone, so no budget held it, and such handlers piled up for as long as a write took. That this made the one peak of 157 MB is inferred: the peak was not repeated.

**Fix.** A 408 tells the client to send the upload again, so it is not final, and its handler no longer waits. With the node's partners paused for 250 ms at a time, four runs each
peaked at 106 to 116 MB with the fix, and 123 to 130 MB without.

**Cost.** A crash can lose the last second's count of `too_slow`, as it can that of 503s.

**Tests.** `tests/cases/upload/broken-upload-waits-for-nothing`, which was seen to fail on a build from before the fix. The test of memory is unchanged, and passes in most runs without it.
