# Open: forgotten id counts again

Listed by a model, from the limits of release 0.6.0.

**What remains.** A forgotten ID counts again under another time (W1).

**Outlook.** Keeping IDs until they expire costs disk. Measure that.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
