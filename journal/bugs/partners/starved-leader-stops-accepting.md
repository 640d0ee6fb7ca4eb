# An overloaded Leader stored uploads only for senders that had left

**Found by** a model-made run of `each_operator_sheds_three_times_its_capacity_and_stays_exact` on a machine at a load of 70 on 32
cores. Twice no upload was accepted for a minute, and 734,000 tries of a report ended with no outcome. No total was wrong.

**Reproduced** with a Leader's three nodes at nice 19 on one core, beside a busy loop, with `requests_memory_mb = 1`, and a bulk fleet of
192 connections. Busy loops alone did not do it, since the scheduler favours threads that have just woken.

**Cause.** Large bodies queue for memory in order, for up to 10 s. When more come than the node can take, the queue stands, and each gets
its turn after nearly 10 s, just as its sender gives up. The node stored it, nobody heard so, and it came again.

**Fix.** `server/src/http/dap/body.rs`. Once a body has waited in vain, those of the next 10 s wait only 2 s, as all other work does.

| Reports, of 119,808, over 160 s, one run each | Before | After |
|---|---|---|
| Stored, with repeats | 88,832 | 76,288 or more |
| Acknowledged | 11,520 | 76,288 |
| Tries with no reply in 10 s | 688,128 | 12,800 |
| Tries that got 503 | 29,952 | 2,011,392 |

**Rejected.** A wait of 2 s at all times refuses distant senders that take turns, and those behind stalled strangers. Serving the newest
first lets strangers that come straight back keep everybody else out.

**Cost.** Under overload a sender gets its 503 sooner, and so sends its body more often.

**What remains.** Beside three busy loops, each thread has half a percent of a core, and presumably waits for it for longer than a lease. Leaders change
every second or two, and 5,120 reports were acknowledged, against 768 before. That is the [limit on delays between
voters](../replication/sick-node-keeps-the-lead.md).

**Test.** `a_node_that_is_always_behind_works_for_senders_that_are_still_there`.
