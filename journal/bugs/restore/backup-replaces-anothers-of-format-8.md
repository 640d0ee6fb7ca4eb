# `backup` replaces another cluster's backup from below format 9

**Found by** a model tester, before release 0.9.0.

**How it showed.** One run with the wrong profile and the usual key replaced a backup that 0.8.0 had made of another cluster.

**Cause.** `Writer::create` allows it for a backup from below format 9.

**Fix.** Such a file is first copied to `FILE.earlier-N`, and the command says so. Only the private key shows whose it is, and the layout that
0.8.0 reads has no room for a name. A refusal would stop every cluster's daily backup at its upgrade.

**Cost.** One file to delete after the upgrade, and one more for each backup that a new command makes of a cluster below format 9.

**Test.** `a_backup_that_does_not_say_whose_it_is_is_never_lost`.
