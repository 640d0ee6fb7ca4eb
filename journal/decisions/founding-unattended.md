# Founding with no operator at hand

**The problem.** A StatefulSet gives every pod one command line, at every start. `init`, `member invite`, `join` and `node` needed a
person between them, and `init` wrote a secret that the other pods could not see.

| Who may found | Why, or why not |
|---|---|
| The first pod, if its disk is empty and nobody answers | It would found a second cluster after losing its volumes in an outage. |
| The same, until a deadline in the Secret | A timer is a guess, and a slow first roll-out would miss it. |
| An operator, by `kubectl exec` | It is safe, and remains the way to restore. But a first roll-out could not be automated. |
| The first pod, once both other founders say that they have no node | Chosen. It is told, or waits. |

`prepare` makes the authority and the admin token beforehand, so the Secret is only read. Each pod invites itself with that token. The price
is that every pod can read it, which gives it little: a node already holds all of its cluster's keys.

A pod on a removed node's volumes exits, and does not erase them. A node that `recover` has made its cluster forget looks much the same, and its
data may be the only copy.

The marks stay in the pod's own `/dev/shm`. The host's would spare a recovery at each restart, but restricted namespaces forbid host paths.
