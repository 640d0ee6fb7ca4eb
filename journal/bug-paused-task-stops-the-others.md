# Open: paused task stops the others

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A paused task stops other uploads for good, if checkpoints lag. With 240 MB of room and syncs of 4 s,
4% of the room was enough.

**Cause.** `relocate.rs:102`. The journal's `copying-a-backlog.md` has a fix.

**Fix.** None has been tried yet.

**Test.** `tests/cases/paused-task-stops-the-others`, expected to fail.
