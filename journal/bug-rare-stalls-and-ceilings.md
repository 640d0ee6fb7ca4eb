# Open: rare stalls and ceilings

Listed by a model, from the limits of release 0.6.0.

**What remains.** A full disk prevents excusing. Some slow nodes are never called sick. Thousands of stalled HTTP/2 connections delayed new clients. A task outlasts only 127 restores, and rotation stops at 200 keys.

**Outlook.** These are from the journal and the guides.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
