# New reports went into a batch that had expired

Found by a model tester, on release 0.6.0.

**How it showed.** A quiet task's batch had one old report. That expired, and the reports that came a day later were put
into the same batch, which the Helper no longer released.

**Cause.** Control learns a batch's oldest report only when places are next needed. By then the lane had moved that
report's counts to its archive, where its tally did not look.

**Fix.** The tally reads the archive too. A job that does not wait for a place also has closed jobs settled before it
takes one. If the old report's lane does not answer just then, control still goes by what it knows.

**Cost.** One look into the archive for each tally.

**Test.** `tests/cases/batches/expired-batch-takes-new-reports`.
