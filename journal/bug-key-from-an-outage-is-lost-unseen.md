# Open: key from an outage is lost unseen

Found by a model tester, who tried to break a fix. Its report:

Kind: promise (acknowledged reports are rejected for good, though counted as such, with an alarm). Found by break-last on 99799afa.

Promise: KY8, and limits.md's "Later reports wait".

Seen: while the Leader's link is down, a Helper of other software (a front for a real one) rotates, 300 reports for the new key are

acknowledged, and the Helper loses that key. When the link returns, all are rejected as `hpke_unknown_config_id`.

Cause: only keys that the Leader has seen advertised are tested or awaited (crates/aggregator/src/leader/aggregation/preflight.rs:130).

The Leader cannot tell such an ID from junk, so this may be best stated as a limit.

Repeated: 2 of 2 (DAP-21 and --dap9). --control passes (1 run).

**Fix.** None has been tried yet.

**Test.** `tests/cases/key-from-an-outage-is-lost-unseen`, expected to fail.
