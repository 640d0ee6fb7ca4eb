# Open: recover believes short lists

Listed by a model, from the limits of release 0.6.0.

**What remains.** `recover` believes lists that leave a node out.

**Outlook.** The partner's count may show it.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
