# `upload` never finished on a slow uplink

Found by a model tester, working on the clients.

**How it showed.** At 1 Mbit/s no report of 4,000 was accepted, however often it was resumed.

**Cause.** Eight requests of 512 KB shared the link, each with 15 s, so all timed out together.

**Fix.** The window starts at one chunk, grows after each that takes under 3 s, and shrinks after each that takes longer.
After a timeout, the library gives the next try as much longer as its body takes at 16 KB/s.

**Cost.** Three more round trips before an upload reaches full speed. After one hung node, a large request waits up to 47 s
for a second.

**Test.** The case `upload-on-slow-uplink`, which needs root.
