# Removing the first node took the public URL away

**Found by** a model tester, on release 0.8.0.

**How it showed.** A cluster that was founded without `--url` retired its first node as the guide says. Every upload then failed, and `status`
called the cluster healthy.

**Cause.** `member remove` never compared a node's URL with the cluster's.

**Fix.** It refuses a running node at that URL without `--give-up-url`. If the node is down already, the removal costs nothing more, so it only
says what must answer there.

**Test.** `removal-takes-the-public-url-away`.
