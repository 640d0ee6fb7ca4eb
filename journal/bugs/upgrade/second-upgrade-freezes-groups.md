# An upgrade that was taken back and made again stopped the cluster

**Found by** a model tester, in a random run of an operator's steps.

**How it showed.** A cluster was upgraded with the format held, and one machine rebooted. The cluster went back to 0.4.0, and that machine rebooted again.
During the second upgrade, control and a third of the other groups stopped committing, with all three nodes running.

**Cause.** The first reboot gave that node's replicas an [incarnation](../moves/moved-node-comes-home.md), which their partners kept. The second cleared the node's own
record of it, and 0.4.0 wrote new marks. So the replicas came back as superseded incarnations, and got the lead with the vote of a node on 0.4.0.
Upgraded followers refused their entries without saying why. They still answered heartbeats, so they never stood for election, and so never sent a
message from which the leader could have learnt.

**Fix.** The refusal carries the incarnations that the follower knows. The leader then recovers, as any superseded replica does. Ignoring such a leader's
heartbeats was the other way, but they name hundreds of groups, and would each have had to carry a number.

**Cost.** That node's replicas recover once.

**Test.** `moving::a_leader_that_one_follower_knows_to_be_superseded_is_told_so_and_recovers` in `multiraft`'s `hosts`.
