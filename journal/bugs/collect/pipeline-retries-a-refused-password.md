# `collect --all` went on trying a password that its proxy refused

**Found by** a model tester. It made 15 bad logins in 20 s, and then one a minute for each task, which locks an account.

**Cause.** Every error was taken for one task's own.

**Fix.** That refusal ends the whole run. Requests that were already under way, up to 64 for a Leader, are refused too.

**Test.** The case of this name.
