# A range of times was read as a time with an offset

**Found by** a model tester of clients.

**How it showed.** `collect --at "2027-01-04 09:00-10:00"` exited with 0, and closed 19:00 for good.

**Cause.** The parser of timestamps takes an offset after a time with no seconds.

**Fix.** `src/times.rs` refuses what also reads as a range that runs forwards, or to before 03:00. RFC 3339 has seconds, and is always read.

**Cost.** `2027-01-05T03:00-05:00` now needs its seconds.

**Test.** `a_range_is_no_offset_and_a_date_is_no_count_of_seconds`.
