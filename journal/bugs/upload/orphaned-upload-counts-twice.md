# Partly open: a retry of an orphaned upload counts twice

**Found by.** A model, by reading. Another then showed it on real processes.

**How it showed.** A caller killed only the shell of `cat FILE | splitsum upload`, and ran the job again. 150 lines
counted as 300.

**Cause.** The first run has not failed, and nobody has told it that its caller has given up.

**Fix.** An upload's state names its process and that one's parent. An equal upload that finds it running under another
parent sends nothing, and names both ways on. A single measurement is exempt, since programs leave those to run by
themselves and repeat them all day.

**Cost.** A script that leaves equal uploads of several lines in the background, and ends, gets a refusal where they overlap.

**Still open, and no fix is possible:** a retry after the orphan has succeeded. `upload ... &` in a script that ends, followed
by an equal upload on purpose, makes the same system calls with the same results, and must count twice. Keeping every orphan's
state would refuse all of such a script's later uploads. Only the caller knows, and it can say so: by signalling the whole
job, or with the options that the first run printed.

**Test.** `tests/cases/upload/orphaned-upload-counts-twice`. With `--late` it is expected to fail.

**Since [tickets](../../decisions/upload-tickets.md).** No process is looked at. A plain retry is refused beside any running upload of its lines, even one of a single
line. With a ticket it counts once, early or late. `--late` with no ticket still fails, for the reason above.
