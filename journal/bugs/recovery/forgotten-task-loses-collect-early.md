# A forgotten task came back without `collect_early`, and a day too soon

- **Found by** a model tester, by reading `propose --bring-back`. `task apply` and `task import` had it too.
- **How it showed.** After a restore, the task started at the next hour, and not a day after the loss. No second release was
  shown: that also needs a clock that was hours ahead.
- **Cause.** `start_after_loss` goes by today's settings, and neither the ID nor the fingerprint covers this one.
- **Fix.** The Leader's public file of the task records it. All three commands refuse a task without it, if that file has it
  and the cluster may have forgotten the ID.
- **Not taken.** A field in the offer, which a Helper of 0.6.0 would refuse. A day's wait for every task after a loss.
- **Cost.** Clients can see the setting. Without that file, or with one of 0.6.0, nothing that survives knows of it, so the
  guide tells the operator.
- **Test.** `tests/cases/recovery/forgotten-task-loses-collect-early`. All three commands fail it without the fix.
