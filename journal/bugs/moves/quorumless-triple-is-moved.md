# A triple that was down was given to spares, and then waited for strangers

**Found by** a model tester, working on a cluster's history.

**How it showed.** A triple lost power for 50 s, and came back whole. Its groups stayed down until an unrelated dead spare was started.
After a longer outage, the cluster had three lanes too many and half of its nodes held twice the load.

**Cause.** Control replaced silent nodes whether or not their groups could move. That unsettled them, and a recovery in an unsettled
group must hear from every node.

**Fix.** Control's leader asks a silent node's settled groups, and calls it lost only if one of them is up. Counting silent nodes would
have been simpler, but is wrong both ways: after `recover` a group is up with two of them, and a rebooted partner is not silent.

**Cost.** A few calls in each round for each overdue node whose triple is down.

**Test.** The case `triple-waits-for-stranger`.
