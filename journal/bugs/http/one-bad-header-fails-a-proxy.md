# One bad header failed every upload on a proxy's connection

**Found by** a model tester, working on the front door. Behind haproxy, one request with the byte 0x7f in a header cost 99
other clients their replies, though their reports counted.

**Cause.** `h2` takes a value that it cannot hold for a failure of compression, which ends the connection. Reading it showed
a second way: it also ends one after 1,024 malformed requests.

**Fix.** Each block is read first, with a table of our own. In place of one with a bad value, `h2` gets a forbidden field, so
it resets that stream. The limit on resets is off, since ours are written at once. Finishing the owed replies and then
closing would still have failed every later request on the connection.

**Cost.** One more pass over each block. A value in Huffman's code is decoded twice only if it has ten ones in a row.

**Tests.** `a_header_that_h2_cannot_decode_fails_only_its_own_request` and
`any_number_of_malformed_requests_leave_a_proxys_connection_open`, in
`crates/server/src/http/connection/tests/http2_limits.rs`. Both failed on the old code.
