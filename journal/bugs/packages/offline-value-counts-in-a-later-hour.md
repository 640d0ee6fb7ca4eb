# An offline device's value counts in a later hour (open)

**Found by** a model reviewer, in the manual of 0.8.0.

**How it showed.** A value that is recorded without a time counts in the hour in which it is flushed.

**Cause.** An outbox dates a value when the Leader can store it.

**Why it has no fix.** DAP forbids adding a report to a batch that has been collected. So a value that arrives after that either has another date or is
lost, and only the app knows which is worse: it chooses by giving a time or none. Trying the value's own hour first would tell the Leader how long each
device was away, and put it in a small, old bucket. `@divviup/dap` dates a report anew in its own code, which no server can change.

**Test.** `a_value_counts_in_the_bucket_in_which_it_was_recorded`, which is expected to fail.
