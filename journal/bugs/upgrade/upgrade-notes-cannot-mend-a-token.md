# The changelog's steps for a rotated collector's token are refused in the order given

Found by a model tester, before 0.7.0. Its report:

**Promise.** CHANGELOG.md, "Upgrading from 0.6.0": refresh the public file, "give it to `partner collectors` for each agreement, and rotate the token of the tasks that were launched since". Minor.

**How it showed.** On 0.6.0 a second agreement's only tasks got the revoked token. After the upgrade, `partner collectors second collector.pub.json` with the refreshed file is refused: "a collector's token is not the one in force: `key new-collector CREDENTIAL` writes its public file anew", which was just done.

**Cause.** `crates/server/src/admin/partners.rs:31` (`check_tokens_in_force`) wants one of that partner's own tasks to hold the token. Putting the rotation first in the changelog is enough.

**How often.** Every run (2 of 2). **Ruled out.** `--control` rotates the task first, and passes.

**Fix.** The changelog gives the rotation first.

**Test.** `tests/cases/upgrade-notes-cannot-mend-a-token` follows the new order, which was the tester's control.

The case was deleted after 0.7.0. It needed 0.6.0's own bug, and that release no longer runs beside this one.
