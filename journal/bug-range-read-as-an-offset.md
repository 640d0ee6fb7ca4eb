# A range of times was read as a time with an offset

**Found by** a model tester of clients.

**How it showed.** `collect --at "2027-01-04 09:00-10:00"` exited with 0, and closed 19:00 for good.

**Cause.** The parser of timestamps takes an offset after a time with no seconds.

**Fix.** `src/times.rs` refuses a negative offset after a space and a time with no seconds. RFC 3339, and ISO 8601 with its `T`, are always read,
so `2027-01-05T09:00-10:00` is still a time and an offset. An offset of -13:00 or beyond, which no zone has, is refused in any form: a third model tester
closed a wrong hour with `T14:00-15:00`.

**A first attempt** refused whatever ran forwards, with or without the `T`. A second model tester showed that it missed `22:00-06:00`, and refused the output of
`date -Iminutes` only at night.

**Cost.** `2027-01-05 09:00-05:00` now needs its seconds or a `T`.

**Test.** `a_range_is_no_offset_and_a_date_is_no_count_of_seconds`.
