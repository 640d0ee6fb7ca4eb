# A read error that passed erased values
**Found by** a model that tried to break [the fix for bad sectors](bad-sector-stops-a-recorder-for-good.md), before its release.

**How it showed.** Reads failed for a second. An outbox lost 299 of 300 values and said `done`, and a recorder opted itself out for good.

**Cause.** EIO was turned into zeros, so the file passed for a damaged one, and was replaced.

**Fix.** That fix is undone. A recorder that stops with an error is better than one that loses values unseen.

**Test.** The case of this name.
