# An outbox never recovered from the deletion of its folder

**Found by** a model tester, on 0.6.0. Every later call failed until the program started again.

**Cause.** Only `open` made the folder.

**Fix.** Taking either lock makes it again.

**Cost.** None.

**Test.** `tests/cases/packages/outbox-folder-is-cleared`.
