# Three waits that only the operator ends

**Found by** an earlier model tester, and the third by a walk of the recovery model. None loses anything.

**One node is down and another reboots.** The triple waits for the first. Say that A and B committed an entry that C lacks, A is down,
and B returns from a copy that lacks it. B and C then hold, byte for byte, what they would hold had there been no such entry and B had
merely rebooted. Any rule that lets them go on in the second case loses the entry in the first. These were considered:

| Way | Why not |
|---|---|
| Count C's word if its process has run throughout | C may never have been sent the entry. |
| The leader logs that A is silent, and commits only on B and C from then on | That is a group of two. If B then fails and A returns, A and C must wait, where today they go on. It also ends R15. |
| Let C vouch for B if it led, and heard B until just before it went | Between that and its reboot B may have voted for A and committed with it. Only a bound on time excludes that. |
| Keep the mark on a second disk | A restore of the whole machine brings back both, which R16 allows for. |
| Trust B if its disk has reached its [witness](../recovery/old-disks-after-a-reboot.md) | The witness can only accuse a disk. It lags by up to 10 s, and an old backup of `keys` is safe to restore. |
| Sync the witness before each acknowledgement, or have it record a clean stop | That clears a disk if `data_dir` alone can be restored. A snapshot of the whole stopped machine brings back a matching pair, and B and C would then lose the entry with one faulty node. |

So no rule on what B and C hold can do it. A and B must be able to commit while C is cut off, and B can be restored whole. Only storage that is never restored, or a bound on time, tells the two runs apart.

The second way was later built in another form, which [ends the exposure after 30 s](../../decisions/excusing-a-silent-voter.md).

**A founder reboots before control has three voters,** which is a second or so after the second of two others has joined and started. It looks just like an old copy of a founder whose cluster has grown, and going on would
give control two histories. Its witness, or any note in `keys_dir` that it has grown, would go back with a restore of the whole machine. Asking the members that it
knows does not do either, since control may have grown onto nodes that joined after the copy was made. It names `splitsum recover`. Other groups are
[founded again](../deploy/power-cut-while-founding.md). Test:
`recovery_model::groups::a_founder_that_reboots_alone_goes_on`.

**A staying voter is lost while another is being swapped out.** The newcomer holds a later leader's entries but not the joint membership, so it
refuses its vote and cannot stand. Letting a learner stand would elect it, but the rules for dropping and removing learners rest on their never
doing so. Another rule was tried in the model: a replica that does not know itself as a voter ignores its own log when a candidate's membership is newer than its own. That healed the
state of the test. But the dead end came back in three steps, once the later leader's entries held a membership too, and the newcomer cannot tell that from having been demoted. So
Raft's rule for votes was left alone. The model's check for dead ends excuses this state only if the group heals once the newcomer is rid of those entries. Test:
`recovery_model::clauses::a_group_heals_after_it_loses_a_voter_during_another_voters_swap`.
