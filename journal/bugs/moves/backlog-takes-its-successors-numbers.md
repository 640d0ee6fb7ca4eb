# An earlier Leader's backlog takes its successor's batch numbers

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A Leader whose numbers were near the clock had a backlog at a hand-over. One number then named a batch at each Leader. A collector
that carries its position over would pass the new Leader's first batches.

**Cause.** A new Leader starts at the edge's number. The earlier one's numbers are bounded by the clock, and not by its departure.

**Fix.** None yet.

**Test.** `tests/cases/moves/backlog-takes-its-successors-numbers`.
