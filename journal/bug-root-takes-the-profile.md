# A command that root ran took `admin.toml` from the node's user

**Found by** a model tester of the operator's tools.

**How it showed.** After `sudo splitsum member list`, the profile belonged to root, and the node's user could run no command with it.

**Cause.** A file is replaced by writing a new one, which belongs to its writer. That command adds the members' addresses to the profile, and a rotation replaces its token.

**Fix.** When root replaces a user's file in that user's own folder, the new one gets the same owner. In another folder, such as `/tmp`, it does not, since anybody could have put the old file there.

**Test.** `tests/cases/root-keeps-the-owner`, which failed before the fix.
