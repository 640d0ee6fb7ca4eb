# One wrong clock refused uploads after a long stop

Found by a model tester, working on the passing of months. After a weekend's stop, two of the Leader's nodes came back,
one with a clock that still showed the time of the stop. Valid uploads were refused as too early. After a night's stop
they were taken, but never counted.

**Cause.** Between two clocks that disagree, the watermark stood in for the third, and it showed the time of the stop
too. The later clock counted for at most a day.

**Fix.** The later clock counts without limit in what is admitted. A Leader also asks its Helpers for the time, and
takes the later clock if one of them bears it out (`leader/witness.rs`).

**Not taken.** Always taking the later clock would judge the Helper's certificate by a clock that may be years ahead.

**The Helper's side.** A Helper in the same state called current reports too early. So did one that had only restarted a few
times, since a node that starts between two such clocks goes on from the watermark and keeps that lag. A splitsum Leader
now gives its time with each job, and the Helper judges that job by its later clock if the two are within a minute. It
keeps nothing of that word, so a Leader cannot make anything expire or affect another Leader's tasks.

**Still open.** A Leader of other software or of 0.4.0 gives no time, so its reports are too early until the Helper's third
voter is back or the clock is put right. Letting the Helper always go by the later clock was tried. The simulator's seeds then showed it accepting reports
from the future whenever the later clock was the wrong one, so that was undone.

**Cost.** While two clocks disagree, each Leader node sends a test job every 5 s, and a clock that is far ahead admits
reports that then wait until their time.

**Test.** `clock_faults::after_a_long_stop_one_voter_down_and_one_clock_behind_refuse_nothing_and_stop_nothing` in the
simulator, and the two tests after it, of which `nor_do_they_if_the_leader_runs_other_software` is expected to fail. The case
`helper-clock-behind-after-a-stop` shows the Helper's side on real processes.
