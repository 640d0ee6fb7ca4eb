# Rounds on their own threads

## The problem

With [waves](rounds.md), a round of 10,000 batches took half as long as in 0.7.0, but uploads' p99 meanwhile was 245 to 330 ms against 108 to
136. The node that leads control had one async thread, and that was always busy. A wave wakes up to thousands of tasks at once. The runtime
takes tasks in order, so an upload waited for them all, at each of its steps.

In a profile of 15,000 batches, that thread had 33% of all six nodes' samples, and each of the other five had 8 to 10%.

| On that thread | Share |
|---|--:|
| Batches' drivers | 23% |
| of which sealing the Leader's share | 17% |
| of which a trial exchange, to check the collector's key | 8% |
| Comparing tasks with the partner, since each seal changes its task | 11% |
| Watchers | 10% |
| Reading the list of pending batches | 7% |
| Their waves, and reading control's metadata | 8% |
| Everything else: Raft, polls, uploads and jobs | 41% |

## What changed, and what each gains

| Change | By itself |
|---|---|
| **Watchers, drivers and the comparison with partners have a runtime of their own,** of up to four threads. | In a second profile, which also had the next change, the node's main thread had 1.2 times the samples of the next node's, where it had 3.3 times. The two new threads had 1.9 times as many as it. |
| **One message is sealed with one key exchange.** The real one shows a key of low order as well as the trial did. | It removes 8.1 of the 17.0 points above. The Helper runs the same code. |
| **All watchers together make at most 2,000 looks a second unasked.** A poll still wakes its watcher at once. | Not measured by itself. In that second profile, of a starved round, watchers had grown to 27% of the new threads' samples, since each waiting task was counted again every two seconds or less. |

The profiles are single runs on a Xeon at a load of 110 to 170, where times meant nothing. The branch `rounds-lost-ablation` can switch each
change off, and has a script that times them, and rounds of up to 240 nodes. It was not run, for lack of a quiet machine.

Two things had to follow. Links between nodes now run on the runtime that made the network, or a link that a driver opened would have carried
heartbeats on the busy threads. And a count that was calm over five seconds ago is watched afresh, or rare looks would have averaged away the start of a rush of late reports.

| Considered, and not built | Why |
|---|---|
| Let only a few drivers be runnable at once | It would shorten uploads' wait, but leave the round on one thread. |
| Seal shares on the compute threads | It moves a sixth of the work, and queues it behind jobs. |
| A lower priority for the new threads | They hold the groups' locks while they read. |
| Skip the comparison if only closed buckets have changed | The Helper reports each of its results as a change too, so most of it would stay. |

## Figures

`bench --round --mode http2 --cores 8`, with 3 + 3 nodes on a quiet EPYC without IFMA. Every total was exact. **The columns are not paired:**
the first two are from an earlier day, with one partner, and the third has 20. Its pairing failed, because 0.7.0 did not start with `--partners`.

| 10,000 tasks, three runs | 0.7.0 | With waves | With these changes |
|---|---|---|---|
| The round, s | 9.9, 10.6, 13.3 | 5.5, 5.2, 5.6 | 3.4, 3.3, 3.6 |
| Uploads' p99 meanwhile, ms | 108, 136, 123 | 330, 297, 245 | 103, 108, 111 |
| The same before the round | about 53 | about 53 | 41, 66, 49 |
| CPU a batch, ms | 3.23, 3.40, 4.22 | 1.17, 1.24, 1.42 | 1.10, 1.24, 1.32 |
| A lone collector's wait, s | 4.5, 4.5, 5.2 | 2.3, 2.5, 2.2 | 2.1, 2.1, 2.2 |

| The same three runs, with a fault | The round, s | A lone collector, s | Uploads' p99, ms |
|---|---|---|---|
| The driving node is killed | 10.7, 10.4, 9.0 | 6.8, 7.4, 5.2 | 98, 94, 142 |
| The Helper's leader of control is paused | 7.1, 7.1, 6.8 | 2.5, 6.0, 5.7 | 71, 74, 87 |

One run of 100,300 batches of 200 partners took **33.6 s**, where the target is 30 and an earlier run took at most 56. A batch cost 1.68 ms, a lone
collector waited 2.4 s, and the largest node took 2.4 GB. Uploads' p99 was 128 ms, from 10.

So uploads are held up about as much as in 0.7.0, and for a third as long. But these targets are missed: p99 at most doubles (1.6 to 2.5 times,
and 13 times in the large run), a fault at most doubles the round (2.5 to 3.1 times for the kill, 1.9 to 2.1 for the pause), and a lone
collector waits at most 5 s through one.

## What stands in the way

- **CPU.** At 1.68 ms a batch, 100,000 need 21 s of all 8 cores, so the round kept them 63% busy. The estimated limit is 0.3 ms. What
  is left is flat: X25519 aside, no function has 5% of the driving thread's samples.
- **Tasks.** Ten times as many took ten times as long, and a batch cost 1.4 times as much. Each tick reads the whole list of pending batches, so
  ticks are spaced by 8 µs for each. By that rule, a lone collector among a million would wait 8 s to be noticed. A million were not run.
- **Nodes.** Every batch's six commands still pass through control's one log, and every lane hears of every batch. So more nodes cannot shorten a round.
  The only measurement is still that of [24 nodes](rounds.md#figures), at 1.27 times the CPU of three. Larger clusters were not run.
- **Faults** added 5 to 7 s for the kill and 3 to 4 s for the pause. By the code these are fixed waits. After an election each unsealed batch needs a
  new poll, and its collector has backed off by up to 3 s. A wave waits 4 s for an address that hangs. They should weigh less in a larger round,
  but faults were not run at 100,000 with these changes. Before them, on the busy Xeon, 20,000 batches took 34 s, 72 s with the kill and 25 s with the pause.
- **A wave of shares that fails** is followed by a request for each batch. In the starved round, new TLS connections had 5% of the new threads' samples.
