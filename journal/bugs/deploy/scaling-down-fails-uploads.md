# Removing drained nodes failed uploads

Found by a model tester, on release 0.6.0.

**How it showed.** Six pods became three with `member drain` and `member remove`, behind haproxy. Uploads failed until
the balancer noticed.

**Cause.** A drained node stayed ready, and a removed one is shut out at once, so it can give no notice afterwards.

**Fix.** A node fails `/readyz` once it is draining and in no triple. It tells `member remove` whether it has passed
that check within `stop_notice_secs`, and the command waits until it has not. A spare that is in a balancer is drained
first. Failing the check alone is not enough, since a small drain ends within a balancer's interval.

**Cost.** `member remove` takes up to `stop_notice_secs` longer, where something polls `/readyz`.

**Test.** `tests/cases/deploy/scaling-down-fails-uploads`.
