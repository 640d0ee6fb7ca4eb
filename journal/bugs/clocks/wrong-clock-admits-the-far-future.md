# One wrong clock admitted reports from years ahead

Found by a model tester, working on this round's fixes. With a voter down and a clock ten years ahead, the Leader
acknowledged reports that were dated 3,000 days ahead. They stayed pending.

**Cause.** The fix for [a wrong clock after a stop](wrong-clock-after-a-stop.md) let the later of two clocks count
without limit, and used the Helper's time only if it bore out that one.

**Fix.** If a Helper bears out the earlier clock, the later one counts for at most a day. It is not ruled out
altogether, since the Helper's time may lag too.

Until a Helper has borne out either clock, nobody can know whether such a report is too early or the cluster was stopped
for that long. So an upload gets 503 if one of its reports is over a day ahead of cluster time, and only the later clock
admits it.

**Cost.** After a stop of over a day, with a voter down and a clock behind, current uploads get 503 until a Helper has given
its time. A report that is up to a day ahead can still be admitted, and waits until its time.

**Test.** `clock::tests::a_helper_decides_between_two_clocks_that_disagree`, and in the simulator
`one_clock_that_is_years_ahead_admits_no_distant_report_while_a_voter_and_the_helper_are_down`.
