# `recover` asked too few nodes

**Found by** a model tester, working on nodes.

**How it showed.** Two machines of a triple were lost, and one came back after a spare had been given its place. `recover` on
the third did not ask it, and 60 of 380 acknowledged reports were left. On a node that was off while its groups moved away,
`recover --all` forked groups that were up: 0 of 240.

**Cause.** It asked only the nodes on which its own stored directory wanted each group, and took every failure for consent.

**Fix.** It asks every member about every group, and begins again whenever one of them, or a seed, has a directory with other
members. One that is paused,
halted or does not trust this node is an objection, which the operator ends by stopping it. The command prints who runs and
who is taken to be lost.

**A second hole,** found by a model tester working on disks: with a damaged `directory` file there was nobody to ask, and a fuller survivor
was wiped. If `keys_dir` pins a member that the directory lacks, `recover` now listens for a partner's call. If
none comes, it stops until `seeds` lists the members.

**A third,** by the same tester: after 145 s of a pause the survivor's queue of connections was full, so its port looked dead. So did the
port of any running node that the network hid. Trying the node's other ports mended only the first, and guessed their numbers.

Silence is now an objection, which the operator ends with `--lost ID`. A node is lost without that only if, for 3 s, its machine refuses
connections or another node answers at its address. A firewall's ICMP rejection gives the same error as that refusal, but Linux also queues it on the
socket, so it counts as silence. So does a proxy that hangs up. Even a node that is named or refused objects if it calls the command, which listens
on the stopped node's port, or if a partner's report of its links says that it answers.

**A fourth.** A survivor that had gone on alone and then rebooted could not object. On 0.4.0 it cannot say how far its files reach, and now objects
if it keeps any. On any release it exited after 5 s if the group was control. It now stays up if its cluster has three nodes.

**A fifth.** A machine that refuses connections may hold a survivor that is stopped, or behind a firewall that answers both ways with TCP
resets. Its fuller replica was overruled, even beside a `--lost` that left it out, and was deleted when it came back. Now:

- A list given with `--lost` is whole, and the manual always gives one. A dead machine is silent and so needs the list anyway.
- Without a list such a node is only *presumed* lost. Each replica of the forced group keeps that in a file, which new learners inherit, and
  asks the node every second. Until it has answered it is neither rebuilt nor told that it is no member. If it holds more, the replica stands
  still until the operator empties that node, or runs `recover` on either side.

A model tester of that fix ran `recover` on each of two stopped survivors. Both went on, since each had been forced once, and so took the other
for a rebuilt copy of itself. Histories are now told apart by the replicas that they name, and both halt. Test: `recover-on-both-survivors`.

**A sixth,** by a model tester of the operator's tools: another cluster's node at a lost node's address, with the same ID, counted as running, so
`--lost` was refused for good. Its certificate is now checked, and it counts as silent. A program that accepts a connection and says nothing
still blocks the command, since a paused survivor does just the same. Blocking that address ends it. Test: `recover-stranger-blocks-lost`, whose
run with `quiet` is expected to fail.

**A seventh,** by the model tester of the fifth fix. Replicas on 0.4.0 keep no record of presumed losses. If the group has grown onto them, they tell the returning
node that it is no member, and the hour gave 100 of 200 reports. So nothing is presumed before format 5, at the cost that `recover` then needs `--lost`, which two
cases now give. Test: `a_node_that_was_presumed_lost_keeps_its_replicas_beside_the_last_release`, whose case failed before. A second model showed that a node with a
damaged directory still presumed, by way of its seeds, with the same loss. That path now obeys the rule too. Test:
`before_format_5_a_node_that_has_lost_its_directory_presumes_no_loss`. That tester's other find was that [the remedy shut out newer nodes](recover-forgets-joins.md).

**An eighth.** A firewall's resets still hid a survivor that ran. Resets are TCP's alone, so each node now answers one fixed datagram on its cluster port, and
`recover` sends that to a machine that refuses connections. An answer makes the node silent, which is an objection. No answer changes nothing, since a cluster
need not let UDP through. Tests: `a_survivor_whose_connections_are_reset_is_not_taken_for_lost_if_it_answers_a_datagram`, and `recover-hidden-survivor reset`.

**A ninth,** by a model reading the code. A presumed node was forgotten once it had shown that it held no more. But two such nodes are a majority of the old
group. If they met before they were rebuilt, they elected a leader and committed, and the forced group never halted. Such a node may still be rebuilt at once, but is
now watched until its old replica is gone. Test: `it_halts_if_two_that_held_no_more_go_on_together_before_they_are_rebuilt`. The recovery model does not run the forced
group, so it has no part in this. The suspicion had been that a stranded replica, which names no members, escapes the halt. It does not:
`it_halts_for_one_that_went_on_alone_and_has_rebooted` passed before the change.

**What remains.** Without `--lost`, the group serves without a survivor's entries while that survivor is stopped, against the manual's second step, or while its
connections are reset and no datagram gets an answer either. **No fix is possible while `recover` works on dead nodes without `--lost`.** Take two runs in which this
node stops, and the other two commit more. In one both are then destroyed, on machines that stay up. In the other one of them is only hidden. This node's files are the
same in both, and so is every packet that any other node gets. The manual of 0.4.0 has the first run go on and release its totals with no further word from the operator, so the second does too.
These were considered:

| Way | Why not |
|---|---|
| Always ask for `--lost` | It closes the hole, and breaks each script that follows the manual of 0.4.0 on machines that are up. |
| Release nothing until each presumed node is removed | That manual removes no node, so it breaks the same scripts later. Uploads would still fork. |
| Presume only where the logs that were seen must hold every commit | That is so if only one voter is missing, and then nothing is lost as it is. With two missing, no log proves anything: even a leader's followers may have gone on without it. |
| Presume only if this node saw the others go before it stopped | A firewall that appears while it runs looks the same, and a power cut leaves no such record. |
| Refuse if this node knows that it left a working group | The first of the two runs above is then refused. |
| Ask the Helper | It already withholds a batch of which it counted more. It never hears of reports that were only queued. |
| Take an unanswered datagram for a sign of life | A dead node behind a firewall that passes only TCP would then need `--lost`. |

**Cost.** Up to 128 connections at a time. It listens for 3 s, and takes 3 s more for each wave that has a node that does not answer. The operator must
name machines that are off, and with `--lost` all of them. A node that returns with only uncommitted entries more also halts the group. Each node holds a UDP socket.

**Tests.** `recovery_model::last_resort`, `hosts::survivors`, `hosts::overruled`, and the cases `recover-skips-survivor`, `recover-rebooted-survivor` and
`recover-hidden-survivor`, whose run with `reset --udp-too` alone is expected to fail. Since control no longer gives away the place of a group that is down,
the first of these cases uses a drain to do so.
