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
| Have the earlier Leader tell its last number through the Helper, and the new one wait for it | It looks right, and delays no report more than the backlog would have. It needs a stored field at the Helper, and a rule for an earlier Leader that is gone, runs 0.8.0 or is recovered later. It is the one to try. |

**Test.** `tests/cases/moves/backlog-takes-its-successors-numbers`.
