# Open: report amid junk never overtakes

Found by a model tester, who tried to break a fix. Its report:

Kind: hang. Another trigger of SIZ4, whose case says "passes". Found by break-sized on splitsum-repl (945f62a2).

Promise: FM5; docs/guides/batch-size.md: "New reports then go ahead of them."

Seen: default settings. The batch's last valid report comes in the middle of a 30 s burst of junk, not after it. Two minutes later it

has not counted, and 89,500 reports are pending at 3 a second: hours. A later valid report would end the stall, if no junk follows it.

Cause: `favour_newest` (crates/aggregator/src/leader/aggregation/overtake.rs:59-101) favours only the last `free` reports of the

newest run, once in 3 s. A valid report with any junk after it in those 3 s is never favoured. By reading, a steady trickle of junk

likewise leaves each valid report only a small chance.

**Fix.** None has been tried yet.

**Test.** `tests/cases/report-amid-junk-never-overtakes`, expected to fail.
