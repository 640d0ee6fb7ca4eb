# A range of times was read as a time with an offset

**Found by** a model tester of clients.

**How it showed.** `collect --at "2027-01-04 09:00-10:00"` exited with 0, and closed 19:00 for good.

**Cause.** The parser of timestamps takes an offset after a time with no seconds.

**Fix.** `src/times.rs` takes a negative offset only after a time with its seconds, as RFC 3339 has it, or before a zone's name. An offset of -13:00 or beyond,
which no zone has, or one with seconds of its own, is refused even then. The message says that it could be a range.

**Earlier attempts.** The first refused whatever ran forwards. A second model tester showed that it missed `22:00-06:00`, and refused the output of
`date -Iminutes` only at night. The second let any time with a `T` through, and a third model tester closed a wrong hour with `T14:00-15:00`. The third still read
`T09:00-10:00` as 19:00. No rule can tell that range from a time in Hawaii, so both are now refused, at any hour.

**Cost.** `2027-01-05T09:00-05:00` needs its seconds, so a script west of Greenwich needs `date -Iseconds`.

**Test.** `a_range_is_no_offset_and_a_date_is_no_count_of_seconds`.
