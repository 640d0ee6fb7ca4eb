# One partner could have every other's results marked

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** One request that remembered a beat which never was got another tenant's result marked for good. Deleting its last
  task then made the Helper accept the "old copy", so other tenants' new tasks refused uploads.
- **Cause.** Beats were not authenticated, and any partner's word counted for all.
- **Fix.** From format 9, [epochs are signed](../../decisions/signed-epochs.md). A claim without proof stops only its own partner's
  tasks, and no deletion accepts it.
- **Test.** `no_change_to_a_beat_that_a_partner_was_told_proves_a_loss`, and the simulator's `forgery`.
