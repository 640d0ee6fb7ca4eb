# `key rotate-collector --credential` locked collectors out

Found by a model tester, following up leads.

**How it showed.** It rewrote a credential that two tasks shared, and told the cluster for only one. It also rewrote another
task's credential.

**Cause.** It checked neither the file's key nor who else took its token.

**Fix.** It refuses a file with another key. It asks the cluster which tasks take the file's token, and replaces it for all
of them.

**Cost.** While nodes run 0.4.0, it refuses a credential whose key another task has too.

**Test.** `rotating_a_credential_serves_every_task_that_shares_it_and_no_other`.
