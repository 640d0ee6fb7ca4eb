# Open: `partner usage` ignores X-Wing's bytes

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** Uploads of 340,000 bytes were billed as 122,400.
- **Cause.** The figure is the number of reports times their size with X25519 keys.
- **Fix.** None. Each client chooses its keys, so the keys on offer do not give the size. A Leader could count bytes in
  each bucket. A Helper, which bills, cannot: no job carries the Leader's ciphertext, or its kind.
- **Why no exact fix is possible at a Helper.** On real processes, one report took 1,224 bytes as an upload, and 2,312 with
  X-Wing at the Leader alone. Its job had 459 bytes both times. So the Helper could only bill by the payer's word, which other
  software does not give. A Leader's own count needs a new stored field in each bucket, and was not built.
- **Test.** `tests/cases/usage-ignores-x-wing`, expected to fail.
