# The status page lost its history when a node restarted

Found by a model tester, on release 0.6.0.

**How it showed.** After one node's restart and a reload, an earlier backlog of 17,000 was gone, and a steady rate fell
to zero six times.

**Cause.** Each node kept its own samples in its process, and only a lane's leader counted that lane. The page drew what
the other nodes had counted, even if that was nothing. The first guess, that the page discards partial samples, was only
half of it.

**Fix.** A node keeps a copy of its samples in `mark_dir`, so a restart loses none. Every replica in service samples its
lane, so the backlog outlasts a reboot too. Rates from before a reboot stay dotted and shaded, a partial zero is not
drawn, and the cards say that a figure is partial.

**Cost.** Up to about 40 KB in `mark_dir`, rewritten every 5 s.

**Test.** `tools/interop/src/figures.test.ts`, in Chromium. The test of the shaded gap now reboots its node, since a
restart leaves none.
