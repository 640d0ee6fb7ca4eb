# The end of a recall could undo a commit

**Found by** the recovery model, once its walks mixed absences with witnesses and removals. It was never seen on real processes.

**How it showed.** A voter seemed empty, so the leader recalled an excused one and sent it an entry. The first had its files after all, and
the two followers committed that entry before the leader had synced it. The leader crashed, and the first voter was restored from a copy.
Only the excused voter had the commit, and a recovery does not ask that one.

**Cause.** Recoveries assume that a commit which a recalled voter shares is on the leader's disk.

**Fix.** A replica that has taken a voter for empty syncs its log before it answers an inquiry.

**Also from those walks.** The model let a request in flight carry entries to an absent member that had never been sent them, which gave a
false dead end. And it took a removed voter for empty in a recall, which the crate did not. The crate now does, as in a recovery.

**Test.** `answering_the_one_that_is_back_before_syncing_what_the_excused_voter_was_sent_loses_a_commit`, in the model. Neither change to the
crate has a test of its own.
