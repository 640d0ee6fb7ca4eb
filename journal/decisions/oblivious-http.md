# An Oblivious HTTP gateway

## The problem
A browser's TLS handshake is three quarters of what its report costs, and the Leader sees every client's address. A relay
removes both, but the Leader then has to decrypt each request before it can reply. The aim was at most 1.1 times the CPU
of 0.2.0's pooled report, on 8 HTTP/2 connections.

## The key
| Option | |
|---|---|
| Keys of the gateway's own, in control | A new stored type, with a second rotation and second commands. Not built. |
| The HPKE key itself | An imported key is known to the earlier server, and one key would serve two protocols. Not built. |
| Derived from each HPKE key that the cluster made | `key import --replace` can make the advertised key an imported one, and the gateway would have none. Not built. |
| Derived from each HPKE key and the cluster's secret | Kept. It stores nothing, and needs no format version. |

## The libraries
The client library uses the `ohttp` crate. The server does not, since it decrypts one request at a time, and the batch
kernels needed only HPKE's exporter added. Binary HTTP is decoded by our own code, which slices the request where the
`bhttp` crate copies each field. Both crates check it in tests.

## Errors, inside or outside
RFC 9458 wants every error after the decryption to be encrypted. But `janus_client` retries only on the outer status, so it
would lose every upload of an outage. Sending an inner 503 outside too would break the RFC. So a node that has stored
nothing for 250 ms first asks whether a lane would take an entry, and refuses in the clear if none would. It keeps asking
for 10 s, as a direct upload does, because Firefox never retries. The price is that no task's ledger counts those refusals.

The manual's nginx does not resend a request that a node may have got. The second node's refusal would reach the client as
final, although the first might have stored the report (R2).

## A wrong guess: that the URL's host could be ignored
The gateway forwards nothing, so the host inside a request seemed not to matter. But a client that sent all of its requests
through the relay would ask for the Helper's `hpke_config`, get the Leader's key, and encrypt both shares to the Leader. A
key request that names any task's Helper now gets 421. Allowing only the Leader's own names would be stricter, but a node
does not know them all.

## What it costs
`splitsum bench --mode ohttp` against 0.2.0's pooled bench, in turns: 3 + 3 nodes on 8 cores of a shared AMD EPYC (Zen 4),
Histogram(32), runs of 6 s, yardstick 192 to 206 µs. Every total was exact. At saturation 0.2.0 had 8,192 connections.

| | Draft | Through the gateway | 0.2.0, pooled | Ratio of CPU |
|---|---|--:|--:|--:|
| 60,000/s | 18 | 57.7 µs | 55.7 µs | 1.04 |
| | 18 | 55.7 µs | 58.3 µs | 0.96 |
| | 18 | 59.9 µs | 59.5 µs | 1.01 |
| | 09 | 55.8 µs | 54.7 µs | 1.02 |
| Saturated | 18 | 126,600/s at 48.2 µs | 86,400/s at 52.1 µs | 0.93 |
| | 18 | 125,500/s at 48.6 µs | 127,400/s at 45.0 µs | 1.08 |
| | 09 | 134,500/s at 45.5 µs | 138,100/s at 43.8 µs | 1.04 |

In the run of 86,400 the cores were 40% idle, so that is 0.2.0's bench, and no gain of ours. In the other two, our saturated
rate was 1% and 3% lower, with the cores a fifth idle and uploads waiting for the 8 connections' streams. A build without link-time optimisation first gave 1.27, beside a slower yardstick.

X25519 is about an eighth of the Leader's CPU, and cannot be avoided. Each response's key is still derived one at a time,
which is about 3%, and could join the batch.
