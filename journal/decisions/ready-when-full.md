# A full cluster stays in the balancer

**Problem.** 0.2.0 failed `/readyz` on any node that could not store an upload. With every disk at its reserve, haproxy had no node
left, so collectors got no connection, and clients no 503. The manual's advice, to use all nodes when none is ready, was not in its
own example, and many balancers cannot do it.

| Option | |
|---|---|
| A second check, and a second backend for collectors | A TCP balancer cannot tell collectors from clients. |
| Ignore room, as 0.1.0 did | In a large cluster, a node whose own lanes are full would refuse uploads that another could take. |
| **Fail only if another node could do better** | Built. A node whose near lanes are full asks up to twelve others, and fails only if one has room. |

Some node therefore always passes while the lanes answer. A full Helper passes too, since clients need its keys. `status` and
`splitsum_ready` still say that the node is not ready, so the alerts are unchanged.
