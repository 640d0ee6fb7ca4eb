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

## Finer points, as of format 6

A process can hold only as many connections as it may open files (`ulimit -Hn`). A fleet that needs more shares its
workers out among several processes by itself, and `--fleet-processes N` sets their number. Each process sends to every
node, and the summary covers them all.

Kept HTTP/1.1 connections are read every millisecond, or 48 times within the usual latency if that is less often. So the
fleet adds about a millisecond to a short latency, and 2 to 4% to a long one.

A node works as hard for these browsers as for real ones, but the fleet takes two short cuts. Its TLS private keys are
fixed, publicly known values that need no arithmetic, so **an eavesdropper can read these connections**; they carry only
made-up, encrypted reports. And only one browser in 64 is `rustls`, and checks the certificate and the signature. The others
send the same packets from a short client of the fleet's own, which checks only the keys. Against a server that chooses
HTTP/2, another cipher or another key exchange, every browser is `rustls`, and the fleet costs more.

So many connections can exhaust the fleet's own machine, above all its ports when the nodes are elsewhere. The fleet
reports that apart from the nodes' failures:

| In `--json` | Meaning |
|---|---|
| `shortages` | Tries that failed for want of a file, a port, memory or a process, or that got no response after the fleet had held them up for a second. `fleet` and `bench` then exit with 1. |
| `unsent` | Reports that never left the fleet. They count neither as sent nor as refused. |
| `fleet_delay` | How long the fleet itself held uploads up. From a p99 of 100 ms, the summary says that the fleet lacked CPU. |

With 24 or more nodes to a core, the nodes get a longer [tick](../../docs/reference/configuration.md), and run at niceness 10 so that the fleet
keeps its schedule.

Without `--rate`, it searches for the highest rate for ten seconds, and then keeps steering the rate so that about two
seconds of work are queued. It keeps raising the rate while the nodes' cores are under half busy and nothing waits long. Upload latency is then that of a saturated system, so use `--rate` to see the latency at a
given load.

A node that is killed during the run is left out of the figures.

| Figure | How it is measured |
|---|---|
| fleet | Its own CPU. It "was itself the limit" only if the nodes' cores were under 85% busy in the last three fifths of the schedule. Besides, it must have failed to make reports in time, or left the cores half idle in its search, or had over a tenth of the uploads wait for a connection and fallen 5% short of any `--rate`. |
