# A follower with `--align` hung at a move

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** The edge lay inside a span. At the earlier Leader the follower got `batchMismatch` for ever, never gave the last 270 reports, and
advised `--skip-to`.

**Cause.** A Leader named the edge of a move only if that was its start, and not if it was its departure.

**Fix.** The refusal has the obstacle `moved`, with the edge, and a follower ends its request there. A follower of 0.8.0 does not know
that obstacle, and still waits, but its message now names the edge.

**Test.** `tests/cases/moves/aligned-follower-hangs-at-a-move`, and
`a_request_ends_at_a_move_only_if_that_lies_within_it`.
