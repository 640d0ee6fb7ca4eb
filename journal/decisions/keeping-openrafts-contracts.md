# Keeping `openraft`'s contracts

**The problem.** Release 0.8.0 skipped one write that `openraft` demands, to save a sync, and [lost acknowledged entries](../bugs/replication/skipped-term-acknowledges-unsynced-entries.md).
So a model read every place where this crate does something else than the library's documents describe, against the source of version 0.10.2.

## Storing every vote

| Weighed | Outcome |
|---|---|
| Queue a vote for nobody behind the appends, but do not write it | It would have ended the loss, and saved the write. But the stored term would lag Raft's, and the halt for two histories and the second witness now rely on it. |
| Store every vote | Chosen. It is what the library asks for. |
| Also check the log before each answer of success | Chosen too. It is one comparison, and makes the promise independent of the library's bookkeeping. |

**Cost.** Two elections in three skip a term, and those take one more write of `meta`, which is two syncs. This is the time until the next commit, in ms, as the median and range
of 15, in the measurement `failover_after_each_kind_of_fault`. One binary ran alternately with and without the write, on a machine with three to five times more work than cores.

| The leader is | Without | With |
|---|---|---|
| killed | 602 (558 to 714) | 599 (521 to 665) |
| paused | 644 (561 to 762) | 611 (560 to 657) |
| cut off | 642 (577 to 796) | 587 (526 to 658) |
| shut down | 75 (25 to 128) | 30 (26 to 43) |

So on a fast disk it is lost in the noise. The first runs had the most load, and were without the write. A candidate used to get half a second to take up the skipped term, and then fell
back on its timers. It now also waits for as long as that vote is being stored.

On a slow disk it shows. In `elections-on-slow-disks`, where each sync takes a second, every group had a leader after 11 and 18 s on release 0.8.0, and after 21 and 20 s now. Each pair ran at once.

## The other departures

| What the crate does | What the library demands, or does | Verdict |
|---|---|---|
| Merges waiting appends, and calls only the last one's callback | Completion is one position that only rises. A vote or a cut is a write of its own in the queue, so nothing merges across one. | Sound |
| `purge` returns before the disk has it | Purges have a position of their own, which releases no answer. A checkpoint is deleted only after the queue has been waited for. | Sound |
| Installs a snapshot on a worker | Its end raises the flushed position, as a vote does. It ends with a purge that is awaited, so every earlier append is synced by then. The answer is now checked like an append's. | Sound |
| Never stores the committed index | Optional. A restarted replica's state may be older than it was, which `read_stale` says. Other reads confirm the lead and wait for the machine. | Sound |
| Starts the machine from its newest checkpoint, and gives Raft an older one as the snapshot | The machine may be ahead of the snapshot. A checkpoint waits until the log is synced that far. | Sound |
| Reads a range of entries in several parts | `try_get_log_entries` must be atomic. It is used at the start, and for committed entries, which do not change. Replication reads one part, and drops it if its session has ended meanwhile. | Sound |
| Makes up a refusal, or a higher vote, with a vote for nobody | A refusal's vote is adopted only if it is higher, and is then stored. One of the candidate's own term is not comparable, so the candidate still stands. | [A withheld vote could be passed on later](../bugs/replication/hand-over-wins-a-term-without-its-pair.md). Fixed. |
| Holds back appends without entries, and drops all but the last | A transport may merge requests. An answer counts from the earliest request with that last entry, so no lease or read is confirmed too late. | Sound |
| Sends a thin entry's finisher before Raft offers it | An answer may claim no more than was offered, so it is cut down to that. Finishers are committed, and so are the same in any later log. | Sound |
| Passes each append to `append_entries`, not to a stream | An append that overtakes another only meets a conflict. A late one cuts nothing that matches its leader's log. | Sound |
| Makes up an append to cut off a conflict before a snapshot | It names an entry that the log lacks, so Raft cuts from there. | [It cut too little](../bugs/replication/snapshot-over-a-later-tail.md). Fixed. |
| `allow_log_reversion` | It only lets a leader lower a follower's progress, and makes nothing safe. Recoveries and new identities do that. | Sound, as far as the recovery model shows |
| Writes votes and borrowed entries to the log itself | Only before Raft starts, which reads them as any stored state. | [A loan could halt a sound group, or cut below a checkpoint](../bugs/replication/deposed-leader-halts-a-sound-group.md). Fixed. |
| Turns Raft's timers off, and ignores the calls' time limits | The limits are the transport's to keep. A silent connection fails all its calls. No read relies on a lease. | Sound |
| Answers a proposal after its leader has been deposed | The library does so whenever the entry is applied. | [The second witness had not allowed for it](../bugs/replication/second-witness-of-a-deposed-leader.md). Fixed. |
