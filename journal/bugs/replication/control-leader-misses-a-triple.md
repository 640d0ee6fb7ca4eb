# No batch was released while control's leader could not call another triple

**Found by** a model tester, in a recorded run with cut links.

**How it showed.** One node reached its two partners, and none of the three other nodes. If it led control, no hour was released, and `status` was healthy. If it
led a lane, that lane's reports held the hour.

**Cause.** Only a member of a group passed requests on, and the node could call none. It stands back only for bad links to its partners.

**Fix.** A node that can call no member of a group asks its partners, who offer the request once to each member. No message changes, and a partner of 0.4.0
answers that it has no replica. Handing over the lead was rejected: with two such nodes it would go back and forth.

**Cost.** While a whole triple is down, each retry of a request without a body makes two more small calls.

**Tests.** `hosts::links::a_node_that_can_call_no_member_of_a_group_reaches_it_through_a_partner`, and the case `control-leader-misses-a-triple`.
