# A recovered Leader went on filling a released batch

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** 400 of 400 reports that were acknowledged after the recovery were rejected as `batch_collected`. The simulator then
  showed the same after old disks.
- **Cause.** Four places skipped batch numbers after a rollback, and only a restore did anything about the batch that was filling.
- **Fix.** From format 9, [every rollback](../../decisions/one-way-back.md) puts that batch in doubt. It goes on only if the Helper has
  the same reports.
- **Cost.** With a Helper of other software, a rollback of control loses that batch even if nothing was forgotten.
- **Test.** The simulator's `rollbacks`.
