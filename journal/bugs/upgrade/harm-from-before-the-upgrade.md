# A replica that was harmed under an earlier release passed as sound

**Found by** a model developer, as what was left of two fixes: [a lost segment](../other/lost-segment-revives-cut-entries.md) and
[an older state](../disks/older-state-in-checkpoint.md).

**How it showed.** Under 0.4.0, a lane's only checkpoint on one node got the state of an earlier one. That node was upgraded, got its lead
back, and knew nothing of 200 acknowledged reports. Neither of their hours could be collected.

**Cause.** This release ties a replica's files to each other when it first opens them, and so took whatever it found for right.

**Fix.** `meta` says whether a replica is trusted, and earlier releases leave that out whenever they write the file. A replica that is not
trusted serves nothing until another voter has the same state and the same terms as of one entry. If both others differ and are trusted, it
is rebuilt. [The manual](../../../docs/internals/replication.md#replicas-from-an-earlier-release) has the cases.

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

**No rule can tell which side is sound.** Two leaders in turn write different reports at one place in a log, and only the second's are committed. A lost segment revives the first's on one
node. Call the two sets of reports X and Y, and let the logs move on, after which 0.4.0 keeps nothing of those entries but their effect on the state.

| Run | Committed | What happened under 0.4.0 | Nodes 1, 2, 3 hold |
|---|---|---|---|
| One is harmed | X | Node 3 revived Y. | X, X, Y |
| Two are harmed | Y | Node 1 revived X, and then filled node 2. | X, X, Y |
| None is harmed | X | Nothing. | X, X, X |
| All are harmed | Y | Node 1 revived X, and then filled both. | X, X, X |

Whatever a rule does in the first run, it does in the second. And unless it never serves old data at all, it serves the harm in the fourth. So the bug cannot be removed. This is
an argument from what 0.4.0 stores, and no test makes these four runs.

**It could be narrowed, and that was decided against.** A rule that waits for all three, and stops at any difference, gives no wrong answer of its own in the second run. But it also stops
for good in the first, and whenever a node is down during an upgrade. Each is a fault of one node, which the promises say that a group outlives. The operator would know no more than the
rule, and could only choose a side. Nor would that rule have kept the harm from clients in the second run, where node 1 has led, and so served it, before the upgrade began. The price is that
the one sound copy is deleted, where it might have been kept.

| Tried or weighed | What came of it |
|---|---|
| Trusting a replica only once every voter agrees | It was built. The harm of two was no longer served. But a group with one harmed replica stopped for good, and so did a sound one with a voter down: five tests of `inherited::` failed. A node on 0.4.0 gives no digest, so each upgrade would also end in an outage. |
| Stopping only when the third is found to differ | It stops the group for one harmed replica too. The operator could only choose the majority, and the two have served by then, since the third is upgraded last. |
| Believing the replica that holds more reports | In the first run above, that is the harmed one. |
| Discounting a replica that a node on 0.4.0 filled during the upgrade | A node that restarts under load is often filled so. One harmed replica could then not be outvoted, and harm that spread earlier would still pass. |

**Two later faults of the comparison,** both found by a model from reading the code. One late answer made a comparison begin anew at a later entry, so a digest that took longer than the
time between two late answers never finished. It now keeps its entry. And an inherited replica on a full disk lent no entries, so after a power cut its partners waited until it had room. That
refusal is gone, since the same replica would send the same entries if it could win an election. The tests are `inherited::a_long_digest_is_not_begun_anew_when_a_partner_answers_late` and
`disks::so_they_do_if_the_last_release_wrote_that_log`, and each fails without its fix.

**None of this waits for format 5,** although new messages and layouts usually must, since it is needed before the format rises. The case `way-back-after-a-comparison` has upgraded nodes compare and
lend beside a real 0.4.0, go back to it, and come forward again. Every total is exact, no replica is rebuilt, and each then agrees with another.

**Cost.** The first upgraded node of a triple leads nothing until the second is upgraded. If all are restarted together, a shard is down until
two replicas have read their IDs. A group can [wait for a voter that is down](../replication/inherited-replica-waits.md), although a majority runs.
 Applying a chunk of entries takes one more uncontended lock.

**Tests.** `inherited::` in `multiraft`'s `hosts`, of which `two_that_were_harmed_alike_do_not_outvote_the_sound_one` and `nor_is_the_sound_one_given_up` are expected to fail. A group that only stopped would pass both. The case
`harmed-before-the-upgrade released` shows it on real processes, and fails without the fix. The harmed log is shown only by
`mixtures::the_last_releases_log_differs_from_a_sound_one_even_if_a_term_begins_where_the_lost_segment_ended`.
