# A new slice takes the token that was meant for another task

**Found by** a model tester, before release 0.9.0.

**How it showed.** `daily` got its own token with `--only`, and `weekly` then got a label. The new slice served daily's token, and refused
weekly's. Release 0.8.0 does so too.

**Cause.** A rotation always moves the agreement's token, and a new slice takes its token from there.

**Open.** No fix has been tried. A new slice should take its siblings' tokens, which changes what control does with an entry.

**Test.** `rotation-and-a-second-collector label`, which is expected to fail.
