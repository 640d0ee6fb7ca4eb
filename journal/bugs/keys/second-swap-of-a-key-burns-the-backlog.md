# A second swap of a key got the backlog rejected

**Found by** a model tester, in [an unreleased fix](new-key-under-a-lost-id-burns-the-backlog.md).

**How it showed.** Other software put another key under an ID, rolled that back, and did it again in an outage. All 300 waiting
reports were rejected.

**Cause.** Only a key that was new to the Leader displaced another.

**Fix.** Once a key is back, the Leader forgets the one that had displaced it.

**What remains.** By reading, reports that still wait for the second key at the rollback are rejected. They name the same ID as
those that waited for the first.

**Test.** `second-swap-of-a-key-burns-the-backlog`.
