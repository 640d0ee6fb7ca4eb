# Open: misleading errors of connections

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Nodes silently ignore `https_proxy`. `collect` blames the server for an empty store of authorities. A
`mark_dir` without inodes is blamed on the data disk. `curl --http1.0` fails its handshake.

**Cause.** Three earlier fixes covered only their own cases.

**Fix.** None has been tried yet.

**Test.** There is none yet.
