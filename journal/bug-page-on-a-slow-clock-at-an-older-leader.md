# Open: a page cannot check its clock against a Leader that answers no probe

**Found by** a model tester, before 0.7.0.

**How it showed.** At a Leader of 0.6.0, a page whose clock was two hours slow lost one value with each flush.

**Cause.** A browser hides `Date` from another origin unless the server exposes it, which 0.6.0 does not.

**Why it stays open.** No fix was coded. The package cannot change what that server exposes, and waiting for a `Date` would
stop every page at such a Leader. Upgrading the Leader ends it, since the probe checks the date.

**Test.** `tests/cases/page-on-a-slow-clock-at-an-older-leader`, expected to fail.
