# Open: early lost at releases twice

Listed by a model, from the limits of release 0.6.0.

**What remains.** A `--lost-at` that is too early, or a lost cluster that runs again, can release a bucket twice.

**Outlook.** Check it against a splitsum partner's last contact.

**Fix.** None has been tried since that release.

**Test.** `tests/cases/early-lost-at-releases-twice`, expected to fail, shows the first of these.
