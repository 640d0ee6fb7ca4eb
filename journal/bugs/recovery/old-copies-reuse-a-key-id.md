# After old copies, a new key took a lost key's ID

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** 100 acknowledged uploads were rejected as `hpke_decrypt_error`.
- **Cause.** Key IDs count on, and an old copy begins no era, so it counted the same way again.
- **Fix.** Once a copy is exposed, format 7 draws each ID from the 128 that lie farthest from the newest.
- **Cost.** A cluster that already draws its IDs can still meet a lost one, about once in 128 times for each lost key.
- **Test.** `tests/cases/recovery/old-copies-reuse-a-key-id`.
