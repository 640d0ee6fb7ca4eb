# A late `token revoke` ended the token that replaced it

**Found by.** A model that tested release 0.6.0.

**How it showed.** A paused node went on with a revocation after a new token had got that name.

**Cause.** A revocation needs no revision, and named only the name.

**Fix.** From format 7 on it also names the token that the command saw.

**Cost.** None.

**Test.** `tests/cases/keys/late-revoke-ends-the-new-token`.
