# 450 nearly idle HTTP/2 connections shut everyone out

**Found by** a model tester, working on the front door. Each had 1,000 requests under way once, and then asked once a second.
The port stayed full, and `/readyz` passed.

**Cause.** Tables could grow whatever the pressure, and a connection that asks each second is never past its patience.

**Fix.** While the port is full, a request that would grow the tables is refused with `REFUSED_STREAM`. While it is nearly
full, a connection with large tables that sends few bodies gets GOAWAY, and one that ignores it has its requests refused
after 2 s. Counting recent requests would have been cheaper to fake than counting bytes of bodies: 1,000 requests for the key
take 13 KB.

**Cost.** A proxy that was busy and is now quiet must reconnect when memory is short. A client can still hold a plain
connection's 64 KB by asking every 3 s, so about 4,500 connections still fill the port.

**Tests.** `tables_do_not_grow_while_the_port_is_full` and
`when_memory_is_short_large_tables_go_unless_they_are_a_busy_proxys`, in
`crates/server/src/http/connection/tests/http2_limits.rs`. Both failed on the old code.
