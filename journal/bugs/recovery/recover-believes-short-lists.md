# `recover` believed lists that left nodes out

Listed by a model, from the limits of release 0.6.0.

**What remains.** `recover` believes lists that leave a node out.

**Outlook.** The partner's count may show it.

**How it showed.** The survivor was down while a second triple joined. With those nodes off and in neither list, 100 of 200 reports were released, with no alarm.

**Fix.** From format 7, each beat that a partner remembers says how many lanes there were. No lane is ever removed, so a recovered control with fewer has
lost some. That stops the partner's tasks as an old copy does, until `task recover`. The number is in the high bits of the epoch's count of beats, so the messages
are unchanged, and a partner of 0.6.0 remembers it too, though it repeats it only once.

**Turned down, by reasoning.** The partner's count of reports shows only jobs, and those already give `batchMismatch`. Taking any lost beat as a loss would stop every task
after most recoveries.

**Cost.** An operator who leaves nodes out and then takes them in must also run `task recover --accept-risk`. `recover-keeps-new-lanes --stopped` now does.

**Still open.** If no splitsum partner was in touch while those lanes existed, nothing that runs knows of them, so no fix is possible.

**Tests.** `recover-keeps-new-lanes --stopped --for-good`, which is expected to fail with `--unheard`, and `a_recovery_is_a_loss_if_it_leaves_out_lanes`.

**Since format 8.** Where no partner has heard of the missing nodes, the survivors look the same whether or not those ever joined, so the
short total cannot be prevented. It is [marked as incomplete](../../decisions/incomplete-results.md).
