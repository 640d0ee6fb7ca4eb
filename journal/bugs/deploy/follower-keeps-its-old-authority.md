# A follower kept its old authority

**Found by** a model tester, on 0.6.0. After the Leader's certificates came from another authority, it neither printed nor
exited.

**Cause.** `--ca` and the system's authorities were read once.

**Fix.** The commands read them again when a certificate fails, at most once a second.

**What did not work.** A new collector at each failure was ruled out. It has never had a reply, so it would take the failure
for a mistake and exit before the file was updated.

**Test.** `tests/cases/deploy/follower-keeps-its-old-authority`, also with `--all`.
