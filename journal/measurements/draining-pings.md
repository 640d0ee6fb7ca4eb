# Draining a backlog of pings, and overload

**A backlog drains in 0.36 of 0.8.0's time, and the Helper's cores now bind it.** In overload the log is freed as the backlog drains, and summing keeps about 90% of the
capacity. Storing does not reach that. The Leader's CPU for a ping is far from its aim.

## Method

A model made these runs with `tools/pings/backlog.py`, which watches unchanged release builds from outside. Old and new took turns on 32 cores of a Zen 3, without IFMA, that ran
nothing else. Its host had other tenants, and the same code's CPU differed by a fifth between runs. There were 3 + 3 nodes, with **disks in memory,** so a saved read shows only as CPU.
Nothing ran on many machines.

Each run had new clusters and 200,000 new [reference pings](cost-of-a-ping.md) of 18.6 KB. The nth of 800 slices got 1/n of the first's. **Every slice was collected, and every total was exact.**
The one exception is a first try of 0.8.0 in overload, which was stopped after 150 s, before its collection.

In a drain the Leader has six cores and the Helper four. In overload each has two, the Leader's disks of 3.6 GB begin full, and the schedule has 13,000 pings a second for 40 s.
The fleet's limit on uploads in flight holds some back, and it retries, so the nodes saw 14,000 to 21,000 tries a second.

**The capacity of 6,500 a second is an estimate.** At 6,000 offered, the Leader's two cores were 77% busy, with 5,950 stored and 4,100 summed. With 105 µs to sum a ping, that leaves 186 to store it,
and two cores allow 6,900. At 9,000 they stored all and summed 3,500. No long run confirmed the figure.

## The aims

Figures are in the order of their runs. New is 82384bd3.

| | 0.8.0 | New | Result | Aim |
|---|---|---|---|---|
| Seconds to drain, with one partner | 22.2, 16.9, 15.9 | 6.5, 5.4, 6.1 | **0.36** | 0.33 |
| With four | 8.5, 10.9, 15.5 | 5.4, 6.0, 5.2 | **0.50** | 0.33 |
| KB read a ping, with one | 135, 122, 120 | 30, 35, 30 | 30 | 40 |
| With four | 111, 112, 132 | 30, 30, 30 | 30 | 40 |
| The Leader's µs a ping | 138, 132, 130 | 106, 104, 102 | **0.79** | 0.45 |
| Overload: summed, in % of the capacity | 46, 52, 66 | 89, 87, 97 | **89** | 90 |
| In the worst 10 s | 19, 22, 27 | 79, 71, 79 | 79 | 50 |
| Stored | 56, 66, 52 | 81, 71, 74 | **74** | 90 |
| In the worst 10 s | 0, 0, 4 | 59, 21, 32 | **32** | 50 |
| The log over the backlog, after the first third | 2.5, 2.2, 2.3 | 1.3, 1.3, 1.3 | 1.3 | 2 |
| At its worst | 5.5, 3.5, 5.5 | 1.4, 1.5, 1.5 | 1.5 | |
| Uploads' p99 in a round of 10,000 batches, and before it (one run) | 258 and 46 ms | 68 and 11 ms | **6.2 times** | 2 |

Results are medians, and bold ones miss their aims.

**A drain's time counts from its first sum, which flatters the new build.** From the start of the Helper's processes, that sum came after 1.3 to 2.1 s in 0.8.0, and now after 3.5 to 4.1 s.
With that wait, one partner's ratio is 0.53. With four partners the wait fell from 4.8 s to 2.1, and the ratio is 0.46. The guess is that it depends on when the next retry is due.

## Where a drain's time goes

| One partner, medians | 0.8.0 | New |
|---|--:|--:|
| **Seconds** | **16.9** | **6.1** |
| **The limit** | **1.2** | **1.2** |
| What the Helper's four cores need, at the CPU that it really takes | 5.7 | 5.3 |
| Half of the pings were summed after | 8.7 | 3.2 |
| 90% of them | 14.7 | 5.3 |
| The second of the Leader's three nodes had finished after | 16.3 | 5.6 |
| The last | 16.9 | 6.1 |
| Up to the 90%: busy, Leader / Helper | 28% / 35% | 57% / 92% |
| The rest waits for | Rounds at the Helper, and the sweep's next pass | The Helper's cores |
| µs a ping, Leader / Helper | 132 / 114 | 104 / 106 |
| Pings in a job | 22 | 22 |
| Collecting the 800 slices afterwards, in seconds | 5.6 | 5.6 |

The limit is the Helper's [23 µs of cryptography](where-the-time-goes.md#the-table) for each ping, on four cores. That figure is from a Zen 5 with IFMA, so it is too low for this machine, by an amount that was not measured.
What idle cores wait for is inferred from what each change did. The last node is last by under a second, and why was not looked into.

These shares of the busy time are from one profile each, on a crowded Zen 5, without LTO. They are of cf863e60, and of the first build with a cursor. Reading a disk in memory counts as the kernel's rest.

| % | Leader, cf863e60 | Leader, with a cursor | Helper, with a cursor |
|---|--:|--:|--:|
| HPKE and Prio3 | 20 | 26 | 32 |
| Ciphers and checksums | 9 | 8 | 6 |
| Copies and the allocator | 14 | 15 | 12 |
| Page faults | 11 | 9 | 6 |
| Sending, in the kernel | 3 | 3 | 4 |
| Wake-ups and the rest of the kernel | 10 | 11 | 9 |
| Jobs, Raft, Tokio and the rest | 33 | 28 | 32 |

## What each change gained by itself

Each row adds to the one before, with one partner. The first two rows took turns in one series, and the other three in another.

| Build | Seconds | KB read a ping | Leader's µs | Helper busy |
|---|---|---|---|---|
| 0.8.0 | 21.2, 16.9, 21.1 | 128, 125, 130 | 137, 139, 153 | 28 to 47% |
| cf863e60: [parts](../decisions/reading-parts.md), mixed groups, and a lone partner's spans finished | 8.5, 9.3, 8.9 | 33 | 93, 109, 105 | 54 to 63% |
| Just before 8ccc3704 | 8.3, 8.9, 8.9 | 33 | 97, 112, 112 | 58 to 61% |
| 8ccc3704: [rounds that end early](../decisions/rounds-that-end-early.md) | 5.7, 5.5, 5.6 | 33 | 109, 103, 98 | 91 to 95% |
| 6dd74580: [one cursor for each partner](../decisions/one-cursor-for-each-partner.md), among other fixes | 7.1, 5.7, 6.6 | 31 | 113, 101, 99 | 82 to 93% |

**The cursor gains nothing in a plain drain, and was slower in all three turns.** But its first sum came after 2.5 s, against 5.7, so it finished sooner after the Helper's return.
Its gain is in overload. There cf863e60, in one run, stored 36% of the capacity and nothing in the worst 10 s, with a log of up to 4.4 times the backlog.
With four partners, cf863e60 drained no faster than 0.8.0: 8.0 to 10.9 s, against 8.3 to 9.1. Early rounds were not measured by themselves under a steady load.

## With faults

These are single runs.

| Seconds, and KB read a ping | 0.8.0 | New |
|---|---|---|
| Every sync of all six nodes takes 50 ms more | 35.8, 124 | 21.8, 30 |
| One of four partners hangs: the others' 150,000 | 11.2, 115 | 6.2, **65** |
| One of the Leader's nodes is killed a third of the way | 20.3, 128 | 7.5, 41 |

Beside the hung partner the Leader's CPU rose, from 130 µs a ping to 149. After the kill the new build's metric counted 1% too many, probably for jobs that were finished twice. The totals did not.

## Plain reports

| CPU a report at both operators, in µs | 0.8.0 | New | Ratios | Uploads' p99, ms |
|---|---|---|---|---|
| Bulk, 60,000 a second | 50, 61, 54 | 53, 62, 55 | 1.06, 1.01, 1.02 | 58, and now 49 |
| HTTP/2, 20,000 | 75, 93, 84 | 90, 100, 86 | **1.20, 1.08, 1.01** | 34, and now 20 |
| Browsers, 3,000 | 265, 293, 279 | 271, 293, 264 | 1.02, 1.00, 0.95 | 942 |
| Pooled, 3,000 | 139, 157, 140 | 190, 211, 191 | **1.36, 1.34, 1.37** | 40, and now 14 |

These are `splitsum bench --cores 4 --seconds 12`, all four at once on cores of their own. The rises are where [the new pace](../decisions/a-pace-without-guesses.md) was expected to cost.
What it buys showed in one run: senders with 32 connections or streams, at 660 to 800 uploads a second, had a p99 of 14 to 25 ms, alone and beside a pool or browsers.

**A plain backlog of three million took 15.0, 14.7 and 14.6 s, against 15.5, 13.9 and 13.6.** That is within 0.8.0's range. But one of five million took 25.4 s against 21.7, in a run whose host was crowded,
and 23.1 against 21.7 at cf863e60. So the newer build was slower in four of five pairs, and a loss of about 6% is not ruled out. The Helper's cores bind it in every build.

## What binds each phase

| Phase | Over its limit | What binds it |
|---|---|---|
| A drain | 5 times | The Helper's cores, of which cryptography takes a third. The rest is flat, and much of it goes by the job. At today's CPU no order of work gains over 13%, so four partners cannot reach a third. |
| The Leader's CPU in a drain | 4.5 times | The same. The aim of 0.45 came from runs that read 212 KB a ping or more. Here 0.8.0 read 122, and there was less to save. |
| Overload | Stores 74% | The Leader's cores are 99% busy. By subtraction, 12,000 to 16,000 refusals a second take a fifth to a quarter of them. Storing trails summing while the backlog shrinks from full disks. |
| Its worst 10 s | Stores 21 to 59% | They are at or near the start, when the disks are full until a whole span has been freed. A longer run was not made. |
| A drain on slow disks | 3.6 times the drain without | Both sides are under 26% busy. It is probably the syncs that each job waits for in turn, while it holds memory. |

## What was not changed, and wrong guesses

- **Reading back was left alone.** The guess was that zeroing, copying and checking each byte was a large cost. With parts, the reading threads have 15% of the Leader's CPU. Zeroing is 0.8%, the log's checksum 0.5%, the
  kernel's copy 2.6%, and the sweep's own checksums 2.5%. Reading into memory that is not zeroed needs unsafe code, or a raw system call that the cases' failing reads would miss. No run here could show such a gain.
- `tools/phases/stacks.py` took every function of Rust's `alloc` crate, such as a B-tree's search, for the allocator. That made 21% of 14%, and earlier profiles may have the same mistake.
- The script first started a second fleet once the Helper was back. In two of six runs most of the backlog had gone by then. One of them was of the cursor, which then stored 6,764 a second, and summed 4,890, with
  397 in the worst 10 s: **while the disks have room, storing takes the cores.** The cursor's other two stored 5,126 and 4,738, and summed 6,311 and 5,957. The table of aims uses one fleet
  throughout, from the branch `bench-overload-start`.
