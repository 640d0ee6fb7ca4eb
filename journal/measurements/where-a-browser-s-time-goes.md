# Where a browser's time goes

**The aims** are 0.85 of 0.7.0's CPU for a browser, 0.65 with `narrow_handshake`, and 60,000 a second on 8 cores, which allows 133 µs. **All three are missed,**
and the profile shows no part of the serving code that could meet them. So none of it changed.

## The profile
3 + 3 nodes took 25,000 browsers a second on eight cores of an Emerald Rapids, shared with compilers. A report cost 141 µs, the total was exact, and
the p99 was 96 ms above the network. This is five seconds of samples, from before the ladder had limbs of 52 bits.

| Part | Share | µs | What stands in the way |
|---|--:|--:|---|
| The serving threads' system calls | 22% | 30 | A server in C with no TLS took 30 to 33 for the same packets. |
| Their vector arithmetic: two X25519 ladders, ML-KEM and ECDSA | about 19% | 27 | It is already batched across connections. Only a reused key share would save any, and that is forbidden. |
| Their SHA-256 | 6% | 9 | `rustls` hashes one handshake at a time, with the processor's own instructions. |
| The rest of serving: `rustls`, HTTP, copies and allocation | about 29% | 41 | Copying is 3%, and no caller has over 0.4 of that. No other function has over 2%. |
| Behind the door, both clusters | 24% | 34 | |

Only the fourth row is far above its floor, and most of it is inside `rustls`. An earlier build, which was lost, served one-request visits without our
connection's machinery, and gained 1%. A prototype that also replaced `rustls` and hashed in vector lanes cost 0.83.

## Beside 0.7.0
Both builds ran at the same moment, with four cores each and 6,000 browsers a second, and swapped cores for each pair. The new one has the 52-bit ladder.
The machine had several times as much work as cores, and every total was exact.

| | CPU a report, new over old |
|---|---|
| By default | 1.02, 0.99, 1.00, 1.00 |
| With `narrow_handshake`, beside 0.7.0 without it | 0.91, 0.90, 0.92, 0.91 |

The 0.85 is out of reach while `rustls` makes the handshake. 60,000 a second was not run, since no eight cores were free.
