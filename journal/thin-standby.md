# A standby that is spared finished reports

**The problem.** A report of 1.3 KB cost 3.3 KB between nodes, and traffic between zones costs far more than CPU does. Its third copy was
dead within two seconds of arriving.

| Option | Verdict |
|---|---|
| Send the standby no bodies | Unsafe, since its answer counts towards a commit. It bounds the gain at 0.63 of the bytes. |
| Let it trail the oldest pending report, and send it only finished entries, without bodies | Not built. It would reach that bound with no bursts, and Raft would never elect such a log. But `recover` could force one, whose pending reports would then all be missing. |
| Send it a snapshot every few seconds | Not built. It has the same flaw, and a lane of many tasks has a large state. |
| Keep entries back for 4 s, and send one append with only the pending bodies | Built. A log stores an append whole, so it never has a thin entry without its finisher. |

Jobs overlap, so no prefix of a busy log is free of pending reports. Each append therefore has about a second's worth of them, and the
five seconds that a pending report may wait for its copy set the gain. A quiet lane, a backlog and a group with any trouble are fed as before.

The model has four rules, and loses a body without any one of them. Two are easy to miss: a standby that becomes leader, or that lends
its log, must not end an append between a thin entry and its finisher. Raft cuts appends by size, so the sender extends them. The
receiver refuses one that breaks the rule.
