# Open: lost key burns a later drafts backlog

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Under DAP-21, or with Janus 0.9, a lost key gets the backlog rejected.

**Cause.** `peer/keys.rs:93,124`

**Fix.** None has been tried yet.

**Test.** `tests/cases/lost-key-burns-a-later-drafts-backlog`, expected to fail.
