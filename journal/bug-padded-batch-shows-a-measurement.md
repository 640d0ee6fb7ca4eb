# Open: padded batch shows a measurement

Listed by a model, from the limits of release 0.6.0.

**What remains.** Without noise, a padded batch shows a measurement. With `mean` and `by`, one report can count in every group (X9).

**Outlook.** The first follows from exact totals and anonymous uploads.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
