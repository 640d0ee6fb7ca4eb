# An earlier Leader's backlog takes its successor's batch numbers

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A Leader whose numbers were near the clock had a backlog at a hand-over. One number then named a batch at each Leader. A collector
that carries its position over would pass the new Leader's first batches.

**Cause.** A new Leader starts at the edge's number. The earlier one's numbers are bounded by the clock, and not by its departure.

**Fix.** None yet. These designs were weighed, and none was built:

| Design | Why not |
|---|---|
| Bound the earlier Leader's numbers by its departure | Its backlog would then never count. That trades a repeated number for lost reports. |
| Start the new Leader a backlog's lifetime ahead of the clock | Restores, and later moves to 0.8.0 or under another implementation's Helper, rely on no number being ahead of the clock. |
| Give the backlog numbers from a range of their own | They would be unique, but a collector that carried its position over would pass all of the new Leader's batches. |
| Have the earlier Leader tell its last number through the Helper, and the new one wait for it | It looks right, and delays no report more than the backlog would have. It needs a stored field at the Helper, and a rule for an earlier Leader that is gone, runs 0.8.0 or is recovered later. To the new Leader, an earlier one that is cut off with a backlog looks like one that has been shut down. Waiting for both lets reports expire after an ordinary move. |
| Lease numbers beyond the edge from the Helper, until the new Leader begins | Nobody waits for long, and it covers the test. An earlier Leader that is cut off or recovered at its edge still has no number. It needs new stored state at both operators. |
| Start the new Leader at the time of its first batch | The test would pass, since its new Leader begins late. Under steady uploads it begins at the edge, and nothing changes. |
| Have the earlier Leader acknowledge only what it has numbers for | It bounds the backlog with no word between the Leaders, by refusing uploads beyond a batch a second. A recovery after the edge still leaves no number. |

So while the earlier Leader is silent, one of three must give: its backlog counts, the new Leader goes on, or the numbers rise across the move. Unique numbers
could be kept without their order, if a collector kept a position for each Leader. That changes every collector's state, and is the one to try.

**Test.** `tests/cases/moves/backlog-takes-its-successors-numbers`.
