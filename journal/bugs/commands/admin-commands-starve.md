# Dozens of admin commands starved each other

**Found by** model testers and by CI, where `many-proposals-crawl` failed on a busy machine. Release 0.8.0 listed it as a known issue.

**Cause.** Any call ends those before it, so a node [tells its callers the revision in turn](../tasks/many-proposals-crawl.md). Two timers broke
that line as soon as calls were slow. A turn ended after a second, although its call still ran. And a caller that had waited five seconds was
told the revision out of turn, ended the call under way, and went to the back if it lost. Apart from that, three of the four calls for a
proposal waited out the 100 ms between two reads of control.

**Fix.** A turn lasts for as long as its call. A caller that must ask again is told only how many are ahead, and says how long it has waited,
which is its place. Its patience counts from when the line last moved. A call with a known token reads control at once.

**Cost.** A call that takes its whole seven seconds, as while a Helper is silent, now holds up the others at that node for that long. Callers at
different nodes still race, one from each.

**Tests.** `dozens_of_slow_calls_are_served_in_their_order_and_none_ends_another`, and the case `many-proposals-crawl`.
