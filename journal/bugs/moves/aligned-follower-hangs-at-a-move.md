# A follower with `--align` hung at a move

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** The edge lay inside a span. At the earlier Leader the follower got `batchMismatch` for ever, never gave the last 270 reports, and
advised `--skip-to`.

**Cause.** A Leader named the edge of a move only if that was its start, and not if it was its departure.

**Fix.** None yet.

**Test.** `tests/cases/moves/aligned-follower-hangs-at-a-move`.
