# Open: step after an outage expires a batch

Found by a model tester, who tried to break a fix. Its report:

Kind: loss. Another trigger for step-forward-expires-a-filling-batch. Found by break-last on 99799afa.

Promise: FM9, BS3, B1.

Seen: the Leader is down for three minutes (skipped on both operators' clocks), and starts on right clocks. They then step a year

forward for 15 s, and one report comes. The filling batch of 90 is `batchInvalid`, and the ledger shows none as expired.

The README names only a Leader that starts on fast clocks.

Cause: `not_seen_to_step_forward` (crates/aggregator/src/core/clock.rs:176) gives the raw `last` reading while `believed` is still

the watermark, which by reading is for ten minutes after any outage of over two. A step in that time passes unseen.

A fix to try: use the earliest reading in `step` there.

Repeated: 2 of 2. --control (a restart with no outage) passes (1 run).

**Fix.** None has been tried yet.

**Test.** `tests/cases/step-after-an-outage-expires-a-batch`, expected to fail.
