# The new `task apply --prune` cannot replace a task at `--max-tasks` through a node of 0.6.0

Found by a model tester, before 0.7.0. Its report:

**Promise.** PT1, PT2 and UG2, with docs/guides/upgrades.md: "Run the commands with the new binary from the start". Minor: it is a false refusal, and nothing changes.

**How it showed.** Both clusters run 0.6.0, and the partner is at its limit. The new binary's `task apply --prune` with one task in place of another is refused: "the Helper's limit on this partner's tasks has been reached: end some". The command of 0.6.0 takes the same file.

**Cause.** `crates/admin/src/api/partners.rs:132`: `takes_room` is `#[serde(default)]`, so it is false for every task that a node of 0.6.0 lists. `crates/admin/src/setup/apply.rs:121` then counts no freed room. If that caution is meant, the message should say to finish the upgrade, as the one for `collector` does.

**How often.** Every run, also with 8 tasks. **Ruled out.** `--control` upgrades the Leader first, and passes.

**Fix.** The caution is meant: a task that takes no room would be ended for nothing. The refusal now says to finish the upgrade. The tester's case demanded success, and now follows that advice.

**Test.** `tests/cases/upgrade/prune-finds-no-room-before-the-upgrade`.
