# An overloaded node resets browsers, with no signal to retry (open)

**Found by** an earlier model-made review. With three nodes on one core and 12,000 browsers a second, many get a reset or a
timeout, and not 503.

**Cause.** A 503 needs a TLS handshake, and the handshake is most of what a browser's upload costs. The connections that a
node has no time for overflow the kernel's queue, or are closed after 5 s.

**No fix was tried.** A node that could answer them all could nearly store them all. Nothing is acknowledged, so nothing that
was promised is lost.

Two related sightings have no script, and were not reproduced or changed: the manual's nginx relay failed 3 to 6% of 8 s of
uploads around a pause of 1 s, and stalled strangers kept bulk uploads out.

**Test.** `tests/cases/overload-resets-browsers`, which is expected to fail.
