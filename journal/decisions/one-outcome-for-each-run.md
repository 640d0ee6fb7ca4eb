# One right outcome for each run

**The problem.** A model's review found six runs that were marked "may fail", and so asserted nothing, and two cases that had been loosened to
suit a busy machine. The runs below were made on release 0.7.0, on 32 cores with a load average of 60 to 200.

| Run | Why it varied | Now | Seen |
|---|---|---|---|
| `lost-node-spends-the-reserve` | It never had. The mark came from an overshoot in another set-up. | Must pass. | 5 of 5 passed, with 22 to 29 MB left, where 16 is the limit. |
| `newest-disks-halt-six-nodes --all` | By reading: if one of the first three nodes wrote after its copy, it was held too, and its newest disk stayed the newest. | Those three are copied after the power cut, and control commits before their disks are replaced. Must fail. | 4 of 4 failed with the halt. |
| `overload-resets-browsers --all-answered` | A fast core keeps up: in one run all 143,999 browsers were served. | Further rounds put 4 and then 16 busy programs on that core. Must fail. | With 4, 576 were served, and 141,695 got no handshake. |
| `strangers-starve-bulk-uploads --memory 64` | Probably the client, one of 901 threads in one interpreter, paused for over 200 ms, and was rightly taken for stalled. | The strangers have a process of their own. Must pass. | In 4 runs, all 105 uploads got 200. Before, as few as 4 of 7 had. |

**A side effect.** With a client that no longer stalls, the known issue's own run (`--announce 500000`) served half of the uploads in 2 of 6 tries, and
so passed. Each try had at least three 503s. That run now demands 200 for every upload, which is what the known issue denies.

**`move-spends-the-reserve`** had dropped to 5,000 uploads a second, and called a refusal a missed try. The reason was that a slow write is stored twice, so no
count fits a disk of a fixed size. The disks are now large enough for twice the backlog, and are then filled until 105 MB are free. So the case again sends
270,000 at 20,000 a second, and a refusal fails it. The first form left 97 to 119 MB free. It passed 3 of 3 times, with 35 to 41 MB left on the receivers.

**`many-proposals-crawl`** had stopped counting the time that threads wait for a core. It again has 60 s by the clock, keeps its check of fairness, and runs
alone. It took 50 s on the overloaded machine.

**Not changed.** The plain run of `overload-resets-browsers` is not always an overload either. It still checks that what is acknowledged is stored.
