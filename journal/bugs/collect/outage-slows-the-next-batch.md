# An outage slowed the next batch of `collect --all`

Found by a model, when `helper-deletes-a-share-before-the-leader-has-it` failed in CI at a load of 170. The Leader had every
result, and the command lacked six after a minute.

**Cause.** The pause between polls grows to a minute in an outage, and stayed there if the first answer after it said to wait.

**Fix.** That answer starts the pauses afresh.

**Test.** `tests/cases/collect/outage-slows-the-next-batch`.
