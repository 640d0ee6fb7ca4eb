# A slow client never replaced a Helper's lost key

**Found by** a model tester, on 0.6.0. Its connections took 2.5 s, and every report was refused as outdated.

**Cause.** A saved key stood in after 2 s, even when it was in doubt.

**Fix.** The fetch of a doubted key gets a request's full time.

**Cost.** If the Leader's key is outdated while the Helper is silent, one upload waits 15 s in place of 2.

**Test.** `tests/cases/keys/slow-client-keeps-a-lost-key`.
