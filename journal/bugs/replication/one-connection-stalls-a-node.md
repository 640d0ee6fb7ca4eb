# One HTTP/2 connection stalled a whole node

**Found by** a model tester, working on the front door. One anonymous connection left 1,000 requests open and went on with
SETTINGS frames at 1.4 MB/s. Other clients' uploads waited for as long as it sent.

**Cause.** Each reply gave the connection a turn, each turn read 256 KB, and `h2` visits every stream for each SETTINGS
frame.

**Fix.** A connection has one share of each cycle, in bytes and in steps, however many turns it gets. Frames that it has no
steps for wait for the next cycle. A worker also gives a connection one turn for all the replies in its inbox. A share in
bytes alone would not have done: 256 KB of SETTINGS are 17 million visits. Closing such a connection was the other choice,
but it needs a threshold that an honest client might cross.

**Cost.** A frame's head is read twice. A lone HTTP/2 body is read at 256 KB a cycle, and cycles follow at once while it
streams.

**Test.** `frames_that_visit_every_stream_wait_for_later_turns`, in
`crates/server/src/http/connection/tests/http2_limits.rs`: the old code answered all 1,000 frames in one turn. With real
processes, the longest of 40 uploads beside the flood now took 0.1 s.
