# A backup replaced another cluster's

**Found by** a model tester, on release 0.8.0.

**How it showed.** `backup leader.backup` with the Helper's profile exited with 0, and the Leader's only backup was gone. A cluster that is founded
anew at a lost one's address would do the same on its first night.

**Cause.** The command has only the public key, and nothing in the clear said whose backup a file was.

**Fix.** From format 9 on, the first line names the cluster, by a hash of its authority, which a restore keeps. HPKE binds that line. A file that
names another cluster is not replaced. Before the raise the first layout is written, so that 0.8.0 can still restore what it can run.

**What remains.** A file of the first layout names no cluster. It is replaced if it is for the same key, since refusing it would stop every
nightly backup at the upgrade.

**Tests.** The case `backup-replaces-another-clusters`, and `a_backup_replaces_none_of_another_cluster_and_one_of_the_first_layout_only_for_the_same_key`.
