# Drills passed through a stall, and with broken proxies

**Found by** a model-made review of the tests. A drill demanded progress only after its last fault, passed if its network
faults cut nothing, and once passed although its proxies had run out of files. The overload test had no floor on throughput.

**Fix.** A drill fails after a minute without an accepted upload, or without a finished report, while at most one node has a
fault. It also fails if a proxy ran out of files or ports, or if a network fault that its scenario names touched no call. An
overloaded operator must count at a fifth of its capacity; it reached 0.74 and 0.83.

**Cost.** A drill reads the Leader's ledgers every 3 s.

**Left.** A stall of one lane, or of collecting, is judged only at the end. Of the random network faults one must work, and
not each, since one may strike a node that is down. Running out of files has no test.

**Tests.** `a_drill_fails_when_uploads_stall_although_they_all_count_in_the_end`,
`a_drill_fails_when_counting_stalls_although_all_counts_in_the_end`, `a_partition_cuts_a_node_off_until_it_ends` and
`a_drill_fails_when_a_fault_that_it_names_touches_no_call`, in `tests/drills/scenarios.rs`. The last was added when a planted flaw, which
called every fault effective once it had ended, passed the others.
