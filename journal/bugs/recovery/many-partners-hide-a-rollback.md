# With many tasks, a rollback of hours could go unnoticed

- **Found by** a model, by reading the manual.
- **How it showed.** Control recorded only about 100 partners' beats a minute, and each task without an agreement is a partner. Tasks
  under one agreement were never affected.
- **Cause.** A throttle on entries, although each of those partners already costs six exchanges a minute.
- **Fix.** The throttle is gone.
- **Cost.** One small entry a minute for each partner.
- **Test.** `each_of_hundreds_of_partners_exposes_the_loss_of_two_minutes`.
