# A case's relay was slowed by other programs' sockets

**Seen.** In a run of all cases on a busy machine, `restarted-node-misses-control` stopped before its fault: a node that had been put
behind a relay never caught up, and said that its links were late.

**Cause.** The rig was wrong. For each connection, the relay's one accepting thread read all of `/proc/net/tcp` to learn who had
called. Other tests had 20,000 sockets then, and one reading took 1.3 s. A sleep of 1.5 s in its place gave the same error.

**Fix.** It asks the kernel for that one socket, which takes 0.2 ms. Another case had its own copy of the reading, and now shares this.
