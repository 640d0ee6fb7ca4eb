# `collect --all` made 64 requests at once for each draft

**Found by** a model tester, who counted 192 at one Leader.

**Cause.** Leaders were told apart by their URLs, which have the draft's path.

**Fix.** They are told apart by their hosts.

**Test.** The case of this name.
