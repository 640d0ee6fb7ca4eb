# A long loan of the log never arrived

**Found by** a model tester.

**How it showed.** In some runs, replicas that lacked 6,000 small entries never got them from the full node that had
them.

**Cause.** By reading: a loan was limited only in bytes. Each entry is two parts of a frame, and a frame of over 4,096
parts is refused.

**Fix.** A loan starts with at most 256 entries. The finishers of thin entries are still added beyond that.

**Cost.** A long loan takes more calls.

**Test.** `long-loan-never-arrives`, which is still marked as one that may fail. It passed its one run with the change,
but that run made no loan, so the fix is unproven. A steady test must force the loan.
