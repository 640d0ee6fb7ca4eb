# After a restore, the status page shows a lost bucket as `expired` with 0 stored

Found by a model tester, before 0.7.0. Its report:

- **Promise:** BK7 (the restored ledger says `unknown`), CL13 (a loss never passes for expiry), MN9 (the page shows each task's ledger).
- **How it showed:** in Chromium, a bucket of 100 acknowledged reports is `expired 0 0 0 ...`. `splitsum ledger` says `lost 0 + unknown`.
- **Cause:** `crates/server/src/admin/page/task.js` (the columns "State" and "Stored") ignores the row's `lost` and `unknown`, which `src/operator/ledger.rs:102` uses.
- **How often:** 2 of 2 on 26f0b409, and the control passes. Not from the newest commits. The case needs `chromium`.

**Fix.** The page shows both fields, as `ledger` does. It costs nothing. **Test.** The tester's case.
