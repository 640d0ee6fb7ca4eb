# Rejected reports filled a Helper's memory

**Found by.** A model that tested release 0.6.0.

**How it showed.** Two jobs of 6 KB, all rejected, took each node of a Helper from 6 MB to 468 MB, even after a restart.

**Cause.** A job's commit had a sum for each bucket that it touched. The sum of no reports was a whole vector of zeros,
and the shard kept it until the bucket expired. The limit on open sums counts only buckets that take uploads.

**Fix.** The aggregation of no reports is the empty default. Both roles make their sums in that one place, and every
release adds an empty share correctly, so no format is needed.

**Cost.** None. Vectors that 0.6.0 has stored stay until their buckets expire.

**Test.** `tests/cases/partners/rejected-reports-fill-helpers-memory`.
