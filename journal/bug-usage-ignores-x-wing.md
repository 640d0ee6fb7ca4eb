# Open: `partner usage` ignores X-Wing's bytes

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** Uploads of 340,000 bytes were billed as 122,400.
- **Cause.** The figure is the number of reports times their size with X25519 keys.
- **Fix.** None. Each client chooses its keys, so the keys on offer do not give the size. A Leader could count bytes in
  each bucket. A Helper, which bills, cannot: no job carries the Leader's ciphertext, or its kind.
- **Test.** `tests/cases/usage-ignores-x-wing`, expected to fail.
