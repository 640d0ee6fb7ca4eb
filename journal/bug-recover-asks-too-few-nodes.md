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

**What remains.** Without `--lost`, the group serves without the hidden survivor's entries for as long as that stays hidden. To the command, that
case and the loss of two nodes on machines that are up are the same, byte for byte. These were considered:

| Way | Why not |
|---|---|
| Always ask for `--lost` | It closes the hole, and breaks each script that follows the manual of 0.4.0 on machines that are up. |
| Release nothing until each presumed node is removed | It breaks the same scripts later, and uploads would still fork. |
| Presume only if this node saw the others go before it stopped | A firewall that appears while it runs looks the same, and a power cut leaves no such record. |

The model tester of the fifth fix found two more gaps. No fix has been tried for the second.

- Replicas on 0.4.0 keep no record of presumed losses. If the group has grown onto them, they tell the returning node that it is no member, and
  the hour gave 100 of 200 reports. So nothing is presumed before format 5, at the cost that `recover` then needs `--lost`, which two
  cases now give. Test:
  `a_node_that_was_presumed_lost_keeps_its_replicas_beside_the_last_release`, whose case failed before. A second model showed that a node with a damaged
  directory still presumed, by way of its seeds, with the same loss. That path now obeys the rule too. Test: `before_format_5_a_node_that_has_lost_its_directory_presumes_no_loss`.
- Going on from the returned node takes control back to before any joins since. Those nodes are shut out, and groups that had not halted lose
  their majority. The manual's way out has been tried once. Test: the case `remedy-after-a-join`, which is expected to fail.

**Cost.** Up to 128 connections at a time. It listens for 3 s, and takes 3 s more for each wave that has a node that does not answer. The operator must
name machines that are off, and with `--lost` all of them. A node that returns with only uncommitted entries more also halts the group.

**Tests.** `recovery_model::last_resort`, `hosts::survivors`, `hosts::overruled`, and the cases `recover-skips-survivor`, `recover-rebooted-survivor` and
`recover-hidden-survivor`, whose run with `reset` alone is expected to fail. Since control no longer gives away the place of a group that is down,
the first of these cases uses a drain to do so.
