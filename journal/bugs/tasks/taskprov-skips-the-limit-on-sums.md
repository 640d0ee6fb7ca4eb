# Launched tasks skipped the limit on open sums

**Found by.** A model that tested release 0.6.0.

**How it showed.** A taskprov Leader got a task whose open buckets could take 50 GB.

**Cause.** A launch was not checked, and the check spared vectors of up to 10,000 entries.

**Fix.** From format 7 on, each new task of an agreement or of taskprov is held to the limit, whatever its length.

**Cost.** A launched vector in short buckets needs a shorter `max_report_age`. With the default, a histogram of 32 needs
buckets of 10 s, and one of 1,000 just over five minutes. Running tasks stay.

**Test.** `tests/cases/tasks/taskprov-skips-the-limit-on-sums`, also with `--shorter`.

**Later.** [The default age now shrinks to fit](proposal-skips-the-limit-on-sums.md), and tasks that an operator adds by hand have the same limit.
