# Open: page drops partial samples

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a node's restart and a reload, the status page loses an earlier backlog, and shows a steady
rate falling to zero.

**Cause.** `page.js` discards partial samples.

**Fix.** None has been tried yet.

**Test.** There is none yet.
