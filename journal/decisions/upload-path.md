# What an upload costs, once cryptography is cheap

**Baseline.** `eba79d3`, tagged `baseline`, is the first commit that does the whole main job and has `splitsum bench`. It
verifies with `prio` and `aws-lc-rs`.

**Problem.** With vector kernels, both sides' cryptography is 8 µs. Bulk uploads then cost 33 µs a report for both clusters,
and pooled ones 85 to 97. So one HTTP request cost more than everything else about its report. The profile was flat: no
function of ours, `hyper`'s or `rustls`'s passed 1.5%, `malloc` and `free` together were 7%, and the kernel 40%.

**Method.** 8-core Zen 5 virtual machines on busy hosts (yardstick 180 to 220 µs), with the fleet on the same cores, offering
60,000/s pooled for 6 s. One run on each of two machines, so differences under about 5 µs are noise. µs a report, both clusters:

| | Machine 1 | Machine 2 |
|---|---|---|
| `hyper`, the system's allocator, 4 threads a node | 84 | 122 |
| Uploads bypass `hyper` | 85 | 106 |
| and `mimalloc` | 82 | 99 |
| and `jemalloc` instead | 72 | 86 |
| `mimalloc`, 2 threads a node | 71 | 89 |
| `mimalloc`, 1 thread a node | 70 | 77 |
| the same through `hyper` | 68 | 79 |
| `mimalloc`, 1 thread, an entry every 8 ms instead of 3 | 61 | 70 |

- **`jemalloc`** was faster than `mimalloc`, and its largest node took 100 MB against 300.
- **Fewer threads** save wake-ups, which cost far more in a virtual machine than the work that they start. Nodes that share a
  machine now divide its cores.
- **Fewer entries** would save more, but an upload waits for its entry. At 3,000/s, a period of 6 ms put the 99th percentile
  at 9.9 and 10.9 ms, against 7.3 and 8.3 with 3 ms. The period is 4 ms.
- **Bypassing `hyper`** gained between nothing and 16 µs here, which settles nothing, so it was measured twice more. On
  Zen 3, alternating 30 s runs gave 9,374, 9,448 and 8,615 reports/s a core through `hyper`, and 9,614, 8,708 and 8,436 without:
  no gain. On Zen 5, alternating 15 s runs took 59 and 53 µs through `hyper`, and 49 and 45 without, at 109,000 and 129,000
  reports/s against 126,000 and 146,000. It stays for that. It is a second HTTP parser to keep right, and it did at first lack
  the limit on a body's time. The loser is the server as of `baseline`, and still serves every other request.

**Wrong guess.** That `hyper` was most of a request's cost. It is the kernel's TCP path (a fifth of the Leader is in one
`writev` for each reply, which on loopback also runs the client's receive path), wake-ups, and cache misses on each of
thousands of connections.

**What that left.** At saturation the 8 cores spent 30% in the kernel for the request threads, 30% in those threads' own code,
15% verifying and 7% syncing, and were idle for 11%. [Serving in turns](serving-in-turns.md) took it from there.

**Many small tasks.** 500 tasks with the nth taking 1/n of the load, at 20,000/s, first cost 507 µs a report, collections
included. Each task and lane made a job every half second, and a job costs about four entries whatever its size. Jobs now
wait up to 2 s when a lane has many queues, the Helper skips its look-up for small DAP-18 jobs, and applying an upload no
longer searches every queue: 209 µs without the collections, on a busy machine. The next step is to carry the commands of
many jobs in one entry.

**The C libraries keep the system's allocator.** Exporting `jemalloc` as `malloc` was tried, and made a node hang before `main`
under libfaketime: that library allocates while it starts, and `jemalloc` reads the clock while it does. Without the export, the
allocators' share of the serving threads went from 3.8% to 4.5% (`perf`, browsers at 1,500/s, one run of each debug build on a busy
machine). CPU a report differed by less than its noise, which was 15% or more. Drills with real wrong clocks are worth that.
