# A date without hyphens was read as Unix seconds

**Found by** a model tester of clients.

**How it showed.** `task start T --at 20270107` set the start to August 1970, which lifts a moved task's start. When both operators typed it, an
hour from before the move was released.

**Cause.** Any integer was Unix seconds.

**Fix.** `src/times.rs` refuses a number of under ten digits, except 0. A date with its hour, such as `2027010706`, still reads as seconds of 2034: no
bucket of that year can be collected, and no upload for it is taken.

**Cost.** A time before September 2001 must be written as a date.

**Test.** `a_range_is_no_offset_and_a_date_is_no_count_of_seconds`.
