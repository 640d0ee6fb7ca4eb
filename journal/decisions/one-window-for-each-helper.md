# One window for each Helper

**The problem.** [A backlog never crossed a narrow link](../bugs/partners/backlog-never-crosses-a-narrow-link.md). Each task in each lane had its own window,
which started at 144 MB. A job of 3.3 MB had 5 s at the Leader and 30 s at the Helper, however well it was moving. Once sent, it could not be split.

**The idea.** TCP already fills a link and shares it among nodes. The Leader need only stop giving up on requests that move, and offer so
little that each is soon done. For both it must know how a request moves, and only the kernel does: a write returns while megabytes wait in the socket.

## What was built
- The client reads `TCP_INFO` while a request is under way. Its timeout counts from the last acknowledgement.
- The same call gives the time for which the socket had unacknowledged bytes. That leaves out the Helper's time to answer, so it meets the objection
  that [dropped a window by delay](../bugs/partners/slow-helper-collapses.md) before. The window is what the link carries in 2 s and six round trips.
- The padded test jobs that precede each larger size now measure the link too. So a job is split while it is unsent, and a wide link splits none.
- A sent job that is too long for the link takes the path of one that is too large for a proxy. It is sent whole, and if that is lost while a test
  passes, it is split on proof. The delivery policy and its model did not change.
- Jobs have four ranks, and none waits for room that a later rank holds.
- A Helper gives an authorised body a second for each 4 KiB.

The windows of tasks are gone, and only their back-off is left. `patience.rs` stays, since it bounds the wait for an answer after the last byte.

## Figures
`tools/link/bench.py` made these: 3 + 3 debug nodes on a busy machine, BBR, a queue of 300 ms, and a backlog of 120 s. Each is one run. The first
number is the share of the link that reports' own bytes took, from the outage's end to the last job. Headers limit that to about 94%. The
second is all other TCP payload, which includes TCP's own needless resends.

| | 500 kbit/s | 500 kbit/s, 300 ms, other software | 2 Mbit/s, 50 ms, no outage | 10 Mbit/s, 300 ms |
|---|---|---|---|---|
| 0.7.0 | none in 240 s | not run | 3%, 3,409% | 71%, 20% |
| A. A plain window of four jobs (backlogs of 60 s) | 75%, 10%* | 77%, 9% (no delay) | not run | 54%, 12%* |
| B. Eight jobs, with their starts spaced out | 85%, 7%* | 73%, 4% | 85%, 3%* | 70%, 4%* |
| C. Six jobs, and room is freed as bytes cross | 77%, 15% | 78%, 2% | 89%, 1% | 73%, 4% |
| D. C, refined | 86%, 8% | 75%, 2% | 77%, 16% | 86%, 3% |
| **D, with first jobs of 1 MB** | **82%, 13%** | not run | not run | **85%, 4%** |

\* Corrected afterwards: the benchmark had taken a report of 452 bytes for one of 484.

**A** left the link idle every few seconds. Jobs that share a link end together, and then none is ready. **B** spaces them out, but needs a rate, and
a window that one unlucky connection has cut then holds the link back. **C** needs no rate. At 500 kbit/s it kept too many connections open, and TCP
resent much. **D** is C with one job fewer, which counts selective acknowledgements too, and judges an unfinished request only once it is late. It was kept.

## Wrong guesses
- That the acknowledged bytes show the rate at any moment. After a loss they stand still and then jump, and one such reading cut a window of 3 MB to 0.5.
- That a lane's list shows which open jobs a collector waits for. It does so only for reports that are in no job yet, and an awaited batch took 50 s.
- That testing sizes is cheap. One job of 3 MB that was made during the outage cost 8 MB of tests, so a request now shows a narrow link at half its time.
- That first jobs should be small on any link. Two jobs in place of one then took turns to time out at a slow Helper, and
  `slow-helper-never-finishes-a-large-job` failed. Jobs now go below 1 MB only on a narrow link.

## Turned down on paper
| Option | Why |
|---|---|
| Progress by how much of the body `hyper` has taken | It, `rustls` and the socket buffer minutes of a narrow link. |
| Cancelling each sent job that is too long, before it is sent again | It would change the policy, and helps only with splitsum, which now waits for such a job. |
| A window that the nodes agree on | Each sees its own share without that. |

## What is missed
The aims were 85% of the link, and under 5% sent twice.

- D also gave 84% and 3% at 50 Mbit/s and 50 ms, with a backlog of 60 s. Nothing wider was measured, nor a real Janus, nor CUBIC.
- Other software gets a test before each job, which costs round trips. That is the likely cause of its 75%.
- D's run without an outage was much worse than C's. One run of each cannot tell chance from a cause.
- A trace of C at 500 kbit/s showed no failed job, so most of its extra bytes were TCP's resends and test jobs. Lost handshakes also sent a node on a detour.
- A small task's result took 6 to 20 s, and a batch of 2% of the backlog 9 to 48 s, and once 75 s with first jobs of 1 MB. 0.7.0 took up to 209 s for that batch.
- A run is the least that can go ahead. In the simulator, 20 awaited reports joined a run of 500 and took 51 s, where the test had first allowed 30.
- On loopback at about 13,000 reports a second, a report took 1.04 and 1.01 times the CPU of the build before, both in debug. The peak itself was not measured.
- The Leader's three nodes took 0.02 to 0.04 cores in the outage, 0.05 to 0.14 while draining, and 0.01 to 0.03 idle. 0.7.0 took as much.
