# An empty pod was ready before it held its copies

Found by a model tester, on release 0.6.0.

**How it showed.** A Leader of three pods held a backlog on a slow network. One pod's volumes were replaced, and once it
was ready the next one's. A lane was left with one copy, and stopped.

**Cause.** `/readyz` said only whether the node could pass an upload to some lane. A platform also takes it as leave to
stop the next pod.

**Fix.** `server/src/probe.rs`: after a start, `/readyz` fails until each replica that belongs on the node has been in
service. It does not count a replica that falls behind later, a group that is only moving there, or groups that have
been down for 10 s. Any of those could take every node out of the balancer while other lanes work. `status` and
`splitsum_ready` are as before.

**Cost.** A rebuilt node gets no clients from a balancer until it has its data. A node that starts while one of its
groups is down gets none for 10 to 15 s.

**Test.** `tests/cases/deploy/empty-pod-is-ready-at-once`, and `down-group-keeps-no-node-unready` for the end of the wait.
