# A peer's token replaced any file

**Found by** a model tester, on release 0.8.0.

**How it showed.** `key rotate-peer t --out admin.toml` destroyed the profile, and `--out backup.key` the key to every backup.

**Cause.** The function that it shares with `task hand-over` asked only whether the file could be written.

**Fix.** It replaces only a file that is empty or holds a token. Whose token that is cannot be told, and a lost one can be drawn again.

**Test.** `peer-token-replaces-the-profile`.
