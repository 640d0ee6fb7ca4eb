# Open: restored helper costs counted reports

Listed by a model, from the limits of release 0.6.0.

**What remains.** A Helper's restore drops the healthy Leader's counted reports. A restore or `--drop-reports` costs a `batch_size` task every uncollected batch, and a day. Each `--accept-risk` can lose a bucket or count twice. A valid lone report is given up after eight refusals.

**Outlook.** The last is a guess. The rest need faults beyond the brief's, but see how much can be spared.

**Fix.** None has been tried since that release.

**Test.** `tests/cases/restored-helper-costs-counted-reports`, expected to fail, shows the first of these.
