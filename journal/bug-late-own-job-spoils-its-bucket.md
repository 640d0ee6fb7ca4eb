# A late copy of a test job spoils its bucket

**Found by** a model tester, in the unreleased [fix for a wrong verify key](bug-wrong-verify-key-keeps-costing.md).

**How it showed.** A proxy kept a request with the Leader's valid test, and the retry was rejected. The Helper's task was set up
anew with the right key, and the kept request arrived. The Helper counted it and the next test, so a batch over that bucket got
`batchMismatch`. No total was wrong, and the real reports' hour could be collected alone.

**Cause.** The Leader takes the retry's rejection as final, and control replaces that report and its offset. A Helper whose task
is set up anew has forgotten that it rejected it.

**Open.** No fix was tried. Control would have to keep the offset of every test with an unanswered copy, which changes what it
stores, and the Leader would have to find which of them the Helper has counted.

**Test.** `late-own-job-spoils-its-bucket` is expected to fail.
