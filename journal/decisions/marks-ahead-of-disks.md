# A mark that is ahead of its disk

## The problem

With 0.3.0, restore all three data directories of a cluster without rebooting. Every replica finds its disk behind its mark,
deletes the mark, asks the other two, and hears that nobody is further on. `status` is healthy, and half of 300 acknowledged
reports are gone. With both operators restored, one hour was released as 151 reports and then as 150. Three old disks are
outside the fault model, but each node held proof of the loss and threw it away.

## The options

| Rule | Three old disks | One old disk |
|---|---|---|
| A replica that is behind its mark waits until some log reaches the mark | Stops | Can stop the group for good: a leader's mark covers entries that nobody else ever got. |
| The mark counts as the replica's position, unless a quorum matches its marks | Stops | Stops the group if another node has rebooted too, since that one has no mark to match. The manual promises that this heals. The model finds it in one step from its opening. |
| The mark counts only if the voters that are empty or behind their marks make a quorum | Stops, unless two of the machines were rebooted | Heals |
| **That, and the mark also holds the last entry known to be committed, which always counts** | Stops while one mark is left, unless all that was lost is the last write or so | Heals |

The last costs nothing on the path of an append: the committed entry rides in the write that raises the mark anyway, in what was padding.

The proof is kept twice, because the two obvious next steps of an operator each remove one copy. Restoring again removes the one in
the data directory, and rebooting removes the one beside the marks. Leaving the mark itself in place would not do. A replica
acknowledges entries while it catches up, so a disk that later matched the frozen mark would pass for current without being so.

It needs no format version. 0.3.0 ignores the two files, and the bytes after the last field of a mark or of an answer.

## What the model found

The first run found a dead end with no old disk in it. The model raised a mark when a log grew, but left it where it was when a
log was cut back, so a restart just after that looked like a loss. The real log lowers its mark first. The difference had been
harmless, as a false loss only cost a recovery. The model now lowers it too. The lesson is that a false loss now has a price, so
anything new that is written under a mark must keep it exact.

The model has the rule for synced entries, and both copies of the proof, and breaks a promise without each. It does not have the
committed entry. That can only add a position that the group has really committed, which within the fault model some voter holds.
