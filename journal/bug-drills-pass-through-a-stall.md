# Drills passed through a stall, and with broken proxies

**Found by** a model-made review of the tests. A drill demanded progress only after its last fault, passed if its network
faults cut nothing, and once passed although its proxies had run out of files. The overload test had no floor on throughput.

**Fix.** A drill fails after a minute without an accepted upload while at most one node has a fault, if a proxy ran out of
files or ports, or if no network fault touched a call. An overloaded operator must count at a fifth of its capacity; it
reached 0.74 and 0.83.

**Left.** A stall of counting is still judged only at the end. One network fault that cuts nothing passes if another cut
something. The tests of stalled clients set no limit on a newcomer's wait. Running out of files has no test.

**Tests.** `a_drill_fails_when_uploads_stall_although_they_all_count_in_the_end` and
`a_partition_cuts_a_node_off_until_it_ends`, in `tests/drills/scenarios.rs`.
