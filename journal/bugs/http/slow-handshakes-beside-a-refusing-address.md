# Slow handshakes beside a refusing address stalled counting

**Found by.** A model tester, on release 0.6.0.

**How it showed.** One of a Helper's addresses took 3 s for a handshake, and the other refused jobs. Reports stayed
pending.

**Cause.** Requests gave the first up after 1.5 s, or at their own timeout of 2 s. So it never connected, and each
failure renewed its penalty.

**Fix.** When a request is given up unconnected, `transport` makes one connection that nothing waits for. If that
succeeds, its time is added to the waits at that address for three minutes. An address that hangs is passed over as
quickly as before. Clients share the code.

**Cost.** After a handshake that was slow only once, a timeout there is up to 10 s longer for those minutes.

**Wrong guess.** That the 1.5 s were the whole cause. With only that mended, two runs of five failed.

**Test.** `tests/cases/http/slow-handshakes-beside-a-refusing-address`, and
`hurried_and_brief_requests_come_to_wait_for_an_address_that_is_only_slow`. That replaces an expected failure in
`addresses.rs`, which had its own copy of the fixed wait.
