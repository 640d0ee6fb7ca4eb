# What stops the front door

**The problem.** The aims are 0.45 of 0.5.0's CPU for HTTP/2 and for a relay at 60,000 reports a second, 0.3 for a relay at 3,000, and 0.65 for a browser.
All four are missed. This is a search for what is left to gain in the serving threads. It found nothing that could be measured, so no product line changed.

## The profile
These are µs a report for both clusters of 8d2b2e33, with 3 + 3 nodes on eight cores of a busy machine with IFMA. Each is three seconds of samples from one
run, whose total was exact.

| | HTTP/2, 60,000/s | Relay, 60,000/s | Browsers, 25,000/s |
|---|--:|--:|--:|
| Serving: the kernel | 5.7 | 4.4 | 71 |
| Serving: cryptography, with the trial of the Leader's share | 5.7 | 11.9 | 29 |
| Serving: TLS, HTTP and the checks | 5.0 | 6.7 | 30 |
| Serving: copying and allocating | 1.3 | 2.3 | 14 |
| Verifying | 11.7 | 9.7 | 8 |
| Raft, jobs, links and disks | 23.9 | 22.4 | 34 |
| All | 53 | 57 | 187 |

- **HTTP/2.** Serving is a third of all. At this rate it costs [0.87 of 0.5.0](figures-of-b80844cf.md), so free serving would leave about 0.58.
  Apart from the vector arithmetic, no function there takes more than 0.6 µs.
- **A relay.** Of its 0.82, what lies behind the door is 0.46, and with the cryptography and the kernel 0.69. Each report needs a third X25519.
- **Browsers.** Eight cores allow 133 µs at 60,000 a second. The kernel, the cryptography and what lies behind the door take 142 without any `rustls` or HTTP.
- **The fleet** took 225 µs for a browser, about three fifths of that in the kernel, against an aim of 130. Making a report with fresh keys takes about 17,
  which leaves 8 of a pooled report's 25 for sending it. A socket's write and read alone take 10.

At lower rates the pace gains more. Beside 0.5.0, with four cores a side that the fleet shared:

| Load | Of 0.5.0's CPU, in three pairs |
|---|---|
| HTTP/2, 15,000/s | 0.55, 0.57, 0.67 |
| Relay, 12,000/s | 0.47, 0.44, 0.69 |
| Relay, 3,000/s | 0.31, 0.32, 0.33 |

## Tried, each alone
One binary ran with and without each change at the same moment, at 7,000 browsers a second. The pairs scatter by more than the 1 to 2% that the profile
allows the last two.

| Change | The guess | CPU, with over without |
|---|---|---|
| 16 handshakes in a batch, for 32 | Their nested stacks overflow the cache. | 0.98, 1.10, 1.03, 1.03 |
| Room for the whole answer to a hello at once | Growing it causes the 2 µs of reallocation. | 1.07, 0.95, 0.95, 1.06, 1.03, 0.97, 1.03, 1.15 |
| No last read before `close`. This is only a bound, since a reset could then drop a reply. | One system call fewer would show. | 1.06, 0.93, 1.09, 0.93 |

A first reading of the profile blamed 5 µs on SHA-256 in the verifying threads. Those samples were another cluster's, on the same cores.
