# A replica that was harmed under an earlier release passed as sound

**Found by** a model developer, as what was left of two fixes: [a lost segment](bug-lost-segment-revives-cut-entries.md) and
[an older state](bug-older-state-in-checkpoint.md).

**How it showed.** Under 0.4.0, a lane's only checkpoint on one node got the state of an earlier one. That node was upgraded, got its lead
back, and knew nothing of 200 acknowledged reports. Neither of their hours could be collected.

**Cause.** This release ties a replica's files to each other when it first opens them, and so took whatever it found for right.

**Fix.** `meta` says whether a replica is trusted, and earlier releases leave that out whenever they write the file. A replica that is not
trusted serves nothing until another voter has the same state and the same terms as of one entry. If both others differ and are trusted, it
is rebuilt. [The manual](../docs/replication.md#replicas-from-an-earlier-release) has the cases.

The asker stops applying for one round trip, the other names the later of their two positions, and each freezes its machine there. So the
comparison needs no entry in the log and no format version, and works under a leader on 0.4.0. A shard's digest is a sum over its live
records, since replicas keep them in different files. At format 1, control's order of collection jobs is left out, since it was not stored.

A replica runs on its newest checkpoint, and may send an older one as its snapshot. So each that an earlier release wrote is marked, and a replica that
installs one is compared in its turn. If the snapshot is harmed, that replica is rebuilt again and again, until the log has moved past it.

**Wrong guesses.** It had been argued that partners cannot help. Their checkpoints are at other entries, but their running machines all pass
through the same ones. And the first node to be upgraded need not stay out: it can vote, as long as it does not answer.

| Also weighed | Why not |
|---|---|
| Comparing at the entry that raises the format | A harmed node would lead from its own upgrade until the last node's. |
| Rebuilding each replica at its upgrade | It copies whatever the leader holds, which may be the harmed one. |
| Deleting a replica as soon as one trusted voter differs | That voter may be a new copy of the harmed one. |

**What remains.** While a harmed node still runs 0.4.0, it answers as 0.4.0 does. If it fills a second replica meanwhile, the two outvote the
sound one, which is then rebuilt. 0.4.0 keeps no record of which replica is a copy of which.

**Cost.** The first upgraded node of a triple leads nothing until the second is upgraded. If all are restarted together, a shard is down until
two replicas have read their IDs. A group can [wait for a voter that is down](bug-inherited-replica-waits.md), although a majority runs.
 Applying a chunk of entries takes one more uncontended lock.

**Tests.** `inherited::` in `multiraft`'s `hosts`, of which `two_that_were_harmed_alike_do_not_outvote_the_sound_one` is expected to fail. The case
`harmed-before-the-upgrade released` shows it on real processes, and fails without the fix. The harmed log is shown only by
`mixtures::the_last_releases_log_differs_from_a_sound_one_even_if_a_term_begins_where_the_lost_segment_ended`.
