# Any client could fill the log

**Found by** a model tester, working on the front door. Answers to pings that the node never sent wrote 30 MB/s to the log,
and real lines were dropped.

**Cause.** `h2` warns of each one. It has three more warnings that a client can cause.

**Fix.** `h2`'s lines are off, unless `SPLITSUM_LOG` names it. The other lines that a stranger can cause, for a failed
handshake between nodes, were already limited in rate. It costs nothing.

**Test.** `tests/cases/commands/log-flood`.
