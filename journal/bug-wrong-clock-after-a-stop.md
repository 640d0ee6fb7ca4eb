# One wrong clock refused uploads after a long stop

Found by a model tester, working on the passing of months. After a weekend's stop, two of the Leader's nodes came back,
one with a clock that still showed the time of the stop. Valid uploads were refused as too early. After a night's stop
they were taken, but never counted.

**Cause.** Between two clocks that disagree, the watermark stood in for the third, and it showed the time of the stop
too. The later clock counted for at most a day.

**Fix.** The later clock counts without limit in what is admitted. A Leader also asks its Helpers for the time, and
takes the later clock if one of them bears it out (`leader/witness.rs`).

**Not taken.** Always taking the later clock would judge the Helper's certificate by a clock that may be years ahead.

**Still open.** A Helper in the same state has nobody to ask, so reports wait at the Leader until its third voter is back or
the clock is put right. Letting it go by the later clock was tried. The simulator's seeds then showed it accepting reports
from the future whenever the later clock was the wrong one, so that was undone.

**Cost.** While two clocks disagree, each Leader node sends a test job every 5 s, and a clock that is far ahead admits
reports that then wait until their time.

**Test.** `clock_faults::after_a_long_stop_one_voter_down_and_one_clock_behind_refuse_nothing_and_stop_nothing` in the
simulator.
