# A step of the clocks misdated a token's overlap and a task's end

**Found by** a model, following the lead that a rotation during a step ends every overlap. At format 5 it ends no other
bearer's, but its own was counted from the wrong time.

**How it showed.** In the simulator, an overlap that began while the clocks were nine days behind ended as soon as they
were put right, and one that began while they were ahead lasted nine days too long. A `task end` in a step back lay in the
past, so a Helper would reject reports that the Leader had acknowledged.

**Cause.** Both were dated by cluster time, which follows a step at once.

**Fix.** While a step is in doubt, both are counted from the later of the two times. The node that took a rotation repeats
it with the right time once that is known, which can only shorten the overlap (`aggregator/src/core/tokens.rs`).

**Turned down.** Refusing these commands during a doubt, which follows every outage of a few minutes. Bringing an end
forward afterwards, which could reject acknowledged reports.

**Cost.** An overlap stays too long if that node stops before the doubt is over, or if the wrong time lasts long enough to be
believed. An end that is given within ten minutes of clocks being put back comes late by that step. Giving either command
again mends it.

**Test.** `an_overlap_that_begins_in_a_step_of_the_clocks_is_neither_shorter_nor_longer` and
`an_end_is_not_dated_by_clocks_that_have_just_stepped_back` in the simulator.
