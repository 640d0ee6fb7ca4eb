# Control stayed held after `recover control`

Found by a model tester, who tried to break a fix. Its report:

**Kind:** hang. **Promise:** docs/guides/recovery.md: "If `status` cannot answer, recover `control` first and start the node."

All disks are old copies, and lack a command and an upload. `recover control` exits with 0, but `status` goes on failing with the same advice (control has

halted, use `splitsum recover`), and never names the lane. `recover --all` ends it, but forces every group, also those that lost nothing.

**Cause:** `multiraft/src/supervisor.rs:313` holds the forced control behind the halted lane (`recovery/old_copy.rs:70`). The message that names `--all` is not the one shown.

**Repeated:** The control passes, and so does 0.6.0 with the trigger.

**Fix.** A sole voter is exempt from the hold. The hold keeps the newest disks usable, and to force a group gives those up. `status` then
answers, and names the groups that have halted.

**Cost.** Control's new learners stay held until those groups are recovered too.

**Test.** `tests/cases/recovery/recovered-control-stays-held`.
