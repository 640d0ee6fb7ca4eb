# `recover` asked too few nodes

**Found by** a model tester, working on nodes.

**How it showed.** Two machines of a triple were lost, and one came back after a spare had been given its place. `recover` on
the third did not ask it, and 60 of 380 acknowledged reports were left. On a node that was off while its groups moved away,
`recover --all` forked groups that were up: 0 of 240.

**Cause.** It asked only the nodes on which its own stored directory wanted each group, and took every failure for consent.

**Fix.** It asks every member about every group, and begins again whenever one of them, or a seed, has a directory with other
members. A node counts as lost only if nothing at its address gives its ID or holds the connection open. One that is paused,
halted or does not trust this node is an objection, which the operator ends by stopping it. The command prints who runs and
who is taken to be lost.

**A second hole,** found by a model tester working on disks: with a damaged `directory` file there was nobody to ask, and a fuller survivor
was wiped. If `keys_dir` pins a member that the directory lacks, `recover` now listens for a partner's call. If
none comes, it stops until `seeds` lists the members.

**A third,** by the same tester: after 145 s of a pause the survivor's queue of connections was full, so its port looked dead. A node whose port
is silent now counts as running if one of its other three takes a connection.

**What no check can see.** A running node that the network hides looks just like a lost one. Refusing whenever nobody answers
was rejected: that is the very case of two lost machines of three.

**Cost.** Up to 128 connections at a time, and 3 s for each such wave of nodes that drop packets.

**Tests.** `hosts::survivors`.
