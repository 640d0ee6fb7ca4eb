# A short hour keeps a follower's doubt, so a second spell of 404s skips live hours

**Found by** a model tester, who tried to break [the fix for a second spell](follower-loses-its-probe.md).

**How it shows.** A proxy hid that the Leader was splitsum, and answered polls with a bare 404 in two spells. The first hour was short, so nothing was printed between them. The follower then named two live
hours as expired, and went on. Their reports could still be collected by hand, and no total was wrong.

**Cause.** Only a printed batch ends the doubt, and drops the batch that was kept ahead. An answer that the hour is short shows just as well that it is visible, but does neither.

**No fix was tried.** The one to try ends both at any answer to a request that starts in the doubted span.

**Test.** The case `follower-after-a-spell-of-404s --twice --short`, which is expected to fail.
