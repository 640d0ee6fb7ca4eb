# Other piped input passed for a retry

**Found by** a model tester, on 0.6.0. 150 of 215 lines counted, and the command exited with 0.

**Cause.** Input that began like an unfinished upload's resumed it at any time in the same bucket. A count's lines all begin
alike.

**Fix.** Another `--at` makes a new upload, as the manual says. Longer input at the same time is refused, with both ways on.

**Cost.** A file that has grown since its upload failed needs the options that the refusal prints.

**Test.** `tests/cases/upload/other-piped-input-passes-for-a-retry`.
