# A device that slept during a flush lost its queue

**Found by** a model tester, before 0.7.0.

**How it showed.** A Python program was suspended while its probe's answer was on the way, and woke after that bucket was
collected. All 300 values were dated into it, refused and deleted. Asleep after its first request under DAP-09, it lost 299.

**Cause.** The date was compared with the clock only before the probe. A round then went on under it, whatever the clock or
the Leader's refusals said.

**Fix.** A gate is asked before each request. A newly dated report that has never left stays once the clock has left its
bucket, or another has been refused for that date. Its date is taken back, and the same flush asks the Leader again.

**What a plain check would break.** A link that is slower than a short bucket would never send, so each round that sends
nothing doubles the lateness that the next allows, from 1 s to 64 s. An ended task would give up one value a flush, so a date
that is cleared again after a refusal is used for all.

**Cost.** A round that crosses a bucket's end makes its remaining reports twice. A request that is under way when the device
falls asleep still keeps its date, since it may have counted.

**Test.** `tests/cases/packages/outbox-sleeps-during-a-flush`, and
`a_bucket_that_closes_during_a_round_costs_only_the_values_that_find_it_closed`.
