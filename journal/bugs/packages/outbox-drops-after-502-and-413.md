# The outbox gave a value up after an unknown outcome and then a 413

A model's lead from reading, before 0.7.0.

**How it showed.** Against a stand-in, 502 and then 413 removed the value from the queue. That needs a 413 whose body is
a DAP problem document. A proxy's plain page, which the lead suspected, already left it queued.

**Cause.** The outbox keeps a value after `Refused` with 413. But after an unknown try, `Error::in_doubt` turned that
refusal into a final unknown outcome.

**Fix.** It stays transient, as `unrecognizedTask` does. **Cost.** None.

**Test.** `a_report_stays_after_a_413_even_if_an_earlier_try_may_have_been_stored`, which failed without the fix.
