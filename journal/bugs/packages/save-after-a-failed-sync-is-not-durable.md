# A save after a failed sync was not durable

**Found by** a model developer, by reading the new save before any release.

**How it showed.** A save's rename succeeded and its sync failed. The next had nothing to write, and succeeded, but a power cut could still undo the values.

**Cause.** Only a save that wrote would sync.

**Fix.** A process remembers that it owes a sync.

**Test.** `a_save_with_nothing_new_makes_one_durable_whose_sync_has_failed`.
