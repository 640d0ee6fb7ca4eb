# A profile knew only the first node

**Found by** two model testers, on release 0.8.0.

**How it showed.** Operators who used only agreements had one address in `admin.toml`. When that node died, every command failed, although two of
three nodes served.

**Cause.** Only `task propose`, `task accept` and the `member` commands added the other nodes.

**Fix.** `status`, `backup`, `task apply`, `member invite` and the `partner` commands add them too, if the profile names only the oldest node. One that
names a proxy or another node stays as it is.

**Test.** `agreed-profile-knows-only-the-first-node`.
