# A command of 0.4.0 failed at format 5, but had taken effect

**Found by** a model tester of the operator's commands.

**How it showed.** Against a cluster at format 5, the `task pause` and `task withdraw` of 0.4.0 said "run a newer version" and exited with 1. The task was paused or withdrawn all the same.

**Cause.** Such a command makes its change, and then lists the tasks. It cannot read that reply, which names the format.

**Fix.** At format 5, a node refuses a call that would change the cluster unless it numbers its try, as every command since 0.4.0 does.

**Cost.** The `member invite` and `key rotate-admin` of 0.4.0, which still worked there, are refused too. So is a new command behind a proxy that drops the header `splitsum-try`, as a second model tester showed. The refusal now names it.

**Test.** `a_command_of_the_last_release_that_fails_at_the_new_format_changes_nothing`, which runs the case `old-command-fails-but-acts`.

**It came back with format 8.** That test showed 0.7.0's `task pause` pausing a task and exiting with 1. Each release had known the one before by a
header that it happened to send or lack, and 0.7.0 sends nothing that tells it apart. Now a command names the newest format that it reads, in
`splitsum-format`, and a cluster at a later one refuses its changes. So no later release needs a new sign. Letting 0.7.0 read the reply, by
giving it a false format, was turned down: it would then misread whatever else has changed. The cost is one more header that a proxy must pass.
