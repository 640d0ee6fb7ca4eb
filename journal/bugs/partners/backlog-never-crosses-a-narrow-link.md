# A backlog on a narrow link to the Helper filled the link and counted nothing

Found by a model tester, before 0.7.0. Its report:

**Kind:** hang (congestion collapse), from a slow link and a burst. Nothing was lost: with the link freed, one run drained in 4 s with the right count.

**Promise:** B5/B8 (a backlog drains), JB10 (the Leader finds a size that passes); `aimd.rs`: "a narrow link slows the Leader down". No limit names a least bandwidth.

**How it showed** (`tc` on the Helper's DAP ports, 32-bucket histograms, about 490 bytes a report on the link; the long runs shaped both directions):

| Link | Backlog | Counted |
|---|---|---|
| 300 kbit/s, narrowed after a fast spell | 40,000 | 428 in 7 minutes |
| 500 kbit/s, the same | 100,000 | **0 in 25 minutes**, with 95 MB sent, twice the whole backlog |
| 500 kbit/s from the start (the case) | 100,000 | 856 and 0 in two minutes |
| 1 Mbit/s | 100,000 | 0 for over 5.5 minutes, then the link's rate |
| 2 Mbit/s | 200,000 | 0 for 2 to 3.5 minutes, then the link's rate |
| 10 Mbit/s | 900,000 | 5,564 in the first 93 s (114 MB), then the link's rate |

The alarm is `helper_unavailable` ("no response within 5s"), though the Helper is healthy. In one run it still said "No report of the task has been sent: ... run `splitsum task withdraw`" with 42,372 counted.

**Probable cause (by reading):** every lane starts with the widest window (`limits/aimd.rs` `new`, `attempt.rs:75`) and cuts many jobs of about 3.3 MB, which time out together. A job that has been sent is in doubt (`preflight.rs:226`) and is split only once padded tests prove a limit. Those share the full link, a small test that fails too resets them (`body_limit.rs` `note_outage`), and they start over every fourth failure (`delivery.rs:62`). The Helper gives a body a fixed 30 s whatever its progress (`server/src/http/dap/min_rate.rs` `time_for_body`), so below about 900 kbit/s a full job cannot arrive even alone. **Fix to try:** slow start; time authorised bodies by progress; cancel and split a gated job that keeps timing out.

**Ruled out:** `--control`, on the same link and the same loaded machine, counts all of a trickle; `tc` shows the link full throughout the stall.

**Fix.** [One window for each Helper](../../decisions/one-window-for-each-helper.md), which follows TCP's acknowledgements. The reading above was
right about the timeouts and the Helper's 30 s. A slow start alone would not have helped, since one job can outlast them.

**Tests.** The tester's case, and `crates/lab/tests/sim/narrow_link.rs`.
