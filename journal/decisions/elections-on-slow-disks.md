# Elections on slow disks

A Leader on a starved machine was once seen to hold one election after another. The simulator has no Raft, so the case `elections-on-slow-disks` reproduces it on real nodes: each sync takes a second, and one node goes.

An election stores three votes in a row: the candidate's, a voter's and the winner's. Each takes two syncs, and waits for one of four threads. The wait between elections doubled, but only up to 4.8 s. So each election was
overtaken by the next, whose votes kept the disk busy.

| Option | Why not |
|---|---|
| More doublings | Each failed election costs seconds here, and a long partition would leave long waits on a fast disk. |
| Scale the wait by the disk's usual sync | That leaves out the wait for a thread, which is longest when many groups vote at once. |

Now a replica does not stand while it stores a vote, and then waits three to five times as long as that took. On a fast disk this adds nothing.

That mended the case of a killed node, but one that came back still took 9 terms, with no result in 129 s. Each of its groups was handed back, which is another election. And a job of several syncs ran for over 5 s, so the disk counted as hung
and the node handed everything over. Now a leader with slow syncs keeps its groups unless it is sick, and each sync that ends counts as progress. These two were not timed apart.

| Syncs of a second | Before | After |
|---|---|---|
| A node is killed | 42 terms, and no result in 195 s | 1 term, and a result after 47 s |
| A node stands still for 3 s | 32 terms, and no result in 143 s | 2 terms, and a result after 60 s |

One sync that takes over 5 s still counts as a failed disk, and a node with one stands for nothing.

It added 58 product lines, and deleted 12.
