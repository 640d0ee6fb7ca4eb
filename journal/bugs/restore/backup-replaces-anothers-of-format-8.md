# `backup` replaces another cluster's backup from below format 9

**Found by** a model tester, before release 0.9.0.

**How it showed.** One run with the wrong profile and the usual key replaced a backup that 0.8.0 had made of another cluster.

**Cause.** `Writer::create` allows it for a backup from below format 9.

**Open.** No fix has been tried.

**Test.** None yet.
