# An invitation outlived `key rotate-admin`

**Found by.** A model that tested release 0.6.0.

**How it showed.** A node joined with a leaked invitation after the rotation that the manual says ends it.

**Cause.** Invitations ended only with the old token's overlap, by default an hour later.

**Fix.** From format 7 on, each new admin token ends them at once.

**Cost.** A join that is under way needs a new invitation.

**Test.** `tests/cases/keys/invitation-outlives-rotation`.
