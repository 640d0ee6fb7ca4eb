# A late copy of a test job spoiled its bucket

**Found by** a model tester, in the unreleased [fix for a wrong verify key](../keys/wrong-verify-key-keeps-costing.md).

**How it showed.** A proxy kept a request with the Leader's valid test, and the retry was rejected. The Helper's task was set
up anew, and the kept request arrived and counted. A batch over that bucket got `batchMismatch`.

**Cause.** The Leader took the retry's rejection as final, and control forgot that report's offset.

**Fix.** A test is put [in doubt](../partners/failed-own-job-holds-the-task.md) before it is sent again, and control keeps its
offset.

**What remains.** Only the latest six are kept, and a copy of a request that was answered is not expected. Either could
withhold a batch, but not make a total wrong.

**Cost.** One entry in control for each test that is sent again.

**Test.** `late-own-job-spoils-its-bucket`.
