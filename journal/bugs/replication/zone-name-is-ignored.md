# A time with a zone's name was read as UTC

Found by a model tester, working on the clients.

**How it showed.** `--at 2027-01-05T09:00[America/Bogota]` put reports five hours off.

**Cause.** `jiff` parses that as a civil time, and drops the annotation.

**Fix.** It is refused, with advice to give the offset. The command carries no database of zones.

**Cost.** None.

**Test.** `milliseconds_a_zone_without_its_offset_and_nonsense_are_refused`.
