# Fixed: step forward expires a filling batch

Found by a model tester, who tried to break a fix. Its report:

Kind: loss. New in e4f5e5bc. Found by break-sized on splitsum-repl (945f62a2).

Promise: FM9 (a step forward of all clocks expires nothing until it has lasted ten minutes and a Helper agrees), BS3, B1.

Seen: the Leader's clocks are a year ahead for 15 s, and one report comes. The filling batch (90 valid reports of this hour) is

`batchInvalid` for good. The ledger still shows them as aggregated, and none as expired.

Cause: `end_overdue_batch` (crates/state/src/control/selection.rs:333,367) ends the batch irreversibly by `TakePlaces::now`, which is

unproven cluster time (`core.now()`, crates/aggregator/src/leader/aggregation/places.rs:161).

A fix to try: while the batch is overdue by cluster time only, give no places (wait), and end it by proven time.

**Fix.** Places are taken by a time without any step that the node has seen. By reading, nodes that start on fast clocks still end the batch, since that looks like an outage.

**Test.** `tests/cases/clocks/step-forward-expires-a-filling-batch`.
