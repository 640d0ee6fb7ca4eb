# Open: a retry beside an orphaned upload counts twice

**Found by.** A model, by reading. Another then showed it on real processes.

**How it showed.** A caller killed only the shell of `cat FILE | splitsum upload`, and ran the job again. 150 lines
counted as 300.

**Cause.** The first run has not failed, and nobody has told it that its caller has given up.

**Why it stays open.** Two runs of equal input that both succeed are also two equal events, and the calls that `upload`
sees are the same in both stories. Two fixes were weighed, and neither was built:

- Refusing a run beside an equal one would stop programs that upload each event as it happens. It would not even end the
  bug: the caller retries the refusal, and once the orphan has succeeded that retry is a new upload.
- Taking the parent's death for a signal would fail every `splitsum upload ... &` whose script ends first. Its next equal
  event would then pass for a retry, and be lost.

Only the caller knows, and it can say so: by signalling the whole job, or with the options that the first run printed.

**Test.** `tests/cases/orphaned-upload-counts-twice`, expected to fail. `--control` and `--named` show those two ways.
