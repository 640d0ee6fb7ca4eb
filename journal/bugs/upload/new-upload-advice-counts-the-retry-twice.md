# The advice for a new upload made a retry count twice

**Found by** a model tester, before 0.7.0. Upload A had failed, and a longer upload B was told to delete a file if it was
new. A's retry then counted 65 lines again.

**Cause.** That file was A's only state.

**Fix.** The message gives options that name a new origin, so both states stay. It offers the deletion only for an upload
that will never be run again.

**Test.** `tests/cases/upload/new-upload-advice-counts-the-retry-twice`.
