# Open: a `--lost-at` that is too early can release a bucket twice

- **Found by** a model, from the limits of release 0.6.0.
- **How it shows.** Both clusters are lost, and restored with a `--lost-at` from before a bucket that they had released. It
  is released again.
- **Why it stays open.** Nothing survives but the two backups. They, the commands and the clocks are the same as if the
  clusters had truly been lost at that time, and then the bucket is promised to stay open. So no rule can tell the two
  apart. An operator who leaves `--lost-at` out already gets the safe answer.
- **Not taken.** Checking it against the partner's last contact. A partner that survives and is honest already refuses a
  second release, since it has the result. One that wants a second release would lie about the contact too.
- **Test.** `tests/cases/early-lost-at-releases-twice`, expected to fail.
