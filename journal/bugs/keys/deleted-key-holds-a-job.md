# One upload for a deleted key held up its bucket (partly open)

**Found by** a model, by reading [an unreleased fix](retired-key-is-lost-unseen.md).

**How it showed.** Other software deleted a retired key on purpose. Any time later, one upload for it was acknowledged, and
its bucket waited for `key abandon`.

**Cause.** A retired key was tested only once a job named it.

**Fix.** Each minute the Leader tests one retired key, in turn. Uploads for a key that is gone are refused.

**What remains.** An upload that comes before that test still waits. It cannot be told from an honest report whose key was
lost by mistake.

**Cost.** One more rejected test report a minute for each task, while the Helper holds a retired key.

**Test.** `deleted-key-holds-a-job`. With `--at-once` it is expected to fail.
