# One damaged value blocked an outbox

**Found by** a model tester, on 0.6.0. A flipped bit made a value too large, and no flush sent anything again.

**Cause.** One invalid measurement failed its whole round. Damage that still fitted the task counted as another value.

**Fix.** Each line has a checksum, which 0.6.0 ignores. A flush reports damaged and unfit values as refused, and removes them.

**Cost.** 17 bytes for each value, so 1 MB holds about 13,000 in place of 16,000.

**Test.** `tests/cases/packages/outbox-blocked-by-one-value`. Also `a_flipped_bit_changes_no_value_and_costs_at_most_its_own`.
