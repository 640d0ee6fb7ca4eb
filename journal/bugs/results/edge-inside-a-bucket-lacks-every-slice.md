# A time inside a bucket misdated every period, and lacked every slice

**Found by** a model tester, on 0.8.0. `--from "7d ago" --every 1d` dated each day as the day before.

**Cause.** Periods were counted from that very second, so every batch crossed an edge.

**Fix.** Both times are rounded up to an edge, which selects the same batches as before.

**Test.** `a_time_inside_a_bucket_stands_for_its_end`.
