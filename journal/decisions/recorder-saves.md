# How a recorder saves

## The problem

In release 0.8.0 a save took the store's lock, read it, and wrote it whole. Model testers found four faults in that. A page that is left gets no turn
after its first `await`, so 0 of 10 events counted. A suspended process hung all others. A failed save was in doubt, and was dropped after 32 others. And
an opt-in that had failed was stored over a later opt-out.

## The design

Beside the store is a *shelf*: files in the folder, or `localStorage`. A record goes there with no read and no lock. It holds values, their task and the
number of opt-outs that its process had seen. Whoever next holds the lock merges it, stores its ID in the same write, and then removes it. An opt-out is
a record too, so it holds at once, for a page that is left and behind a busy lock.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A page's shelf | `localStorage`. In a bare page that was left it kept 10 of 10 in both browsers. | IndexedDB's `add` and `commit`: 9 of 10 in Chromium. |
| When a program with files uses it | Only if the lock is busy. A free lock costs no wait, a save keeps its two syncs, and 0.8.0 finds all values after a downgrade. | Always: a record and its merge take four syncs, and a process that has missed an opt-out would first write its values. |
| When a page does | Always, since it may be left during a tick's transaction. | Only when it is hidden. |
| A worker, or a page that is denied the shelf | Its values go from memory into the merge. It forgets no ID, since it cannot see whether the record is gone. | Records in IndexedDB: a new version of the database would shut out the tabs of 0.8.0. |
| A write that fails | The rename or the commit decides. Before it the values return to memory, and after it they do not, even if the sync fails. | Remembering saves so that a process can ask: no number is enough. |
| When an ID is forgotten | Once its record is gone, and 256 later ones are stored. | As soon as it is gone: `localStorage` tells other tabs and the disk late, so a record can come back. |
| Where IDs are stored | In the field in which 0.8.0 kept its saves. | A new field, which a tab of 0.8.0 would drop. |
| A page that has missed an opt-out | The opt-out's record stays while it holds, and the shelf then takes no values. | The `storage` event, which a frozen page misses. |
| An opt-in | Stored only under the lock. Until then it lapses at any opt-out. | A record, which would need the order of records from several processes. |

## The model

`crates/client/src/recorder/tests/model.rs` runs the real saving and sending code. At each step of the store another process may make a whole call, the step may
fail, or the process may die. A power cut keeps or undoes each unsynced name by itself. About 3,000 seeds have passed, and the ordinary tests run 200.

| Rule taken out | The model fails at seed |
|---|---|
| A merged record's ID is stored | 0 |
| Values return to memory after a failed write | 1 |
| Values are dropped when the count of opt-outs moves | 7 |
| A record from before an opt-out is void | 15 |
| An opt-in lapses | 86 |
| A record stays until its merge is synced; a failed sync is made up; a second look after shelving | None of 200, so each has a test of its own |

Its pages are on a shelf like a folder's, and its forks are new processes that may fail their first read. Real ones are in `tests/cases/packages`.

## A folder that is restored from a backup

Its open period may have been sent since, and then counts again. The device cannot tell: the folder is the same, byte for byte, as if the device had been off.

| Tried on paper | Why not |
|---|---|
| An ID for the period from its start | The copy sends it days later under another date, and the operators count an ID once under each date. |
| Binding the state to its file's inode or birth time | It misses snapshots and images, and on FAT, overlays and moved homes it would drop sound periods at every start. |
| Marking the folder as a cache | Backups would then leave out the opt-out too. |
| Asking the Leader | It would need an ID for each install, which pings exist to avoid. |

So this stays a known issue, as it is for an outbox.
