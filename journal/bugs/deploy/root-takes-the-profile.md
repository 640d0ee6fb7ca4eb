# A command that root ran took `admin.toml` from the node's user

**Found by** a model tester of the operator's tools.

**How it showed.** After `sudo splitsum member list`, the profile belonged to root, and the node's user could run no command with it.

**Cause.** A file is replaced by writing a new one, which belongs to its writer. That command adds the members' addresses to the profile, and a rotation replaces its token.

**Fix.** When root replaces a user's file in that user's own folder, or in one that only its owner can write, the new one gets the same owner. So does a follower's position. A second tester found that the first fix missed those two. In a shared folder, such as `/tmp`, it does not, since anybody could have put the old file there.

**Test.** `tests/cases/deploy/root-keeps-the-owner`, which failed before the fix. With `--follower` it shows the position.
