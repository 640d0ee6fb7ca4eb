# Open: no connection over a long queue

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A client's uplink of 1 Mbit/s is kept busy by other traffic, so each packet waits 2.3 s in its queue.
None is lost, and curl gets the Leader's key. `upload` of one report, with saved keys, must succeed too, within its
timeout of 60 s. Needs root, `tc` and `iptables`.

**Cause.** `transport/dial.rs:32`, `client/keys.rs:282`

**Fix.** None has been tried yet.

**Test.** `tests/cases/no-connection-over-a-long-queue`, expected to fail.
