# A retry after 30 days counted twice

**Found by** a model, by reading. The manual said that a failed upload from a pipe was then forgotten.

**Cause.** Its state was deleted by its age.

**Fix.** The state stays until the upload is finished, or its user deletes it.

**Cost.** A small file for each upload that is abandoned.

**Test.** `an_unfinished_upload_is_remembered_however_old`.
