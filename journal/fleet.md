# The fleet and the benchmark

All figures are from a 32-core Zen 5 machine that other work had oversubscribed (load 30 to 70; the yardstick read 170 to
220 µs instead of 140). They show proportions, not what a quiet machine gets.

## What a rate counts
A benchmark can flatter in three ways: by counting uploads that are only queued, by slowing down with the server, and by
trusting a gauge. So the measured run starts and ends with no backlog and includes the draining, the fleet keeps a schedule
that ignores replies, and the run ends in a collection. The price is that the last reports' wait for a job counts as run
time: 0.7 to 1.1 s, or 3% of a 30 s run. The upload rate is printed beside it.

The first version took "drained" from the pending gauges. Reading their code showed that a lane between leaders reads as
zero, and that the age subtracts whole seconds. Now the ledger must agree, and only an age below 5 counts as sustained.

An overloaded run then printed "sustained" with uploads that had waited 28 s: the queue was in the fleet, where no gauge sees
it. Upload latency and the share of the schedule that was sent now count too. The same run showed a collapse in the fleet's own
design: one timeout covered both the wait for a connection and the reply, so behind a long queue requests timed out just after
being sent, and took their connections with them. Each wait now has its own limit.

Finding the most that is sustained by bisection would take a 30 s run for each step. A throttle that offers what was lately
finished, corrected towards one second of queue, needs one search of 10 s. Bisection was not built.

## Where the fleet's CPU goes
| Pooled, Histogram(32) | µs a report |
|---|---|
| Making it, with `prio` and library HPKE | 85 to 112 |
| Making and sending in bulk, on the vector kernels | 10 |
| Sending at 20,000/s from 16 threads | 51 |
| The same from 4 threads | 38 |
| Everything at 60,000/s, on the vector kernels | 41 |

The first design had one maker and one sender for each core. Senders that wake for a single upload cost a third more, so their
number now follows the rate, while makers, which sleep when they are ahead, stay at one a core.

The guess was that `hyper`'s client, with a task and a channel for each connection, would need replacing. The profile put
half of sending in the kernel, and `hyper` with Tokio at under a fifth, about as much as `malloc`. So it stays, and one code
path serves HTTP/1.1 and HTTP/2.

With a new connection for each install, signature checks were about half of the fleet's 840 µs. That profile also showed
that `rcgen` makes P-384 keys by default. The fleet now checks a certificate's chain once, which the server cannot observe.

## A 503 is an unknown outcome
A Leader answers 503 when it cannot tell whether an entry committed. A client that took it for "not stored" and made a new
report would count twice. So the library files every 5xx under *unknown*, resends the same bytes, and treats no later refusal
as final, not even one for an outdated key.

## Janus as a development dependency
Its crates turn on `prio`'s `experimental` feature, which brings in `fixed` and its comparisons with plain integers. In test
builds of the root package, `a < b.into()` then no longer infers; write `a < u64::from(b)`.
