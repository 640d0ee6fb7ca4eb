# A proxy that hides a test's headers hides the Helper's end

**Found by** a model tester, working on the path between the operators.

**How it showed.** Behind a proxy that passed only some `splitsum-*` headers, the Leader acknowledged 1,000 uploads
after the Helper's end, and all were rejected.

**Cause.** The end travels only in headers of the reply to a test job, which has no receipt.

**Fix.** None yet. The manual now lists those headers. The span could travel in the body of an inquiry's reply instead.

**Cost.** None.

**Test.** The case `allow-list-hides-the-end`.
