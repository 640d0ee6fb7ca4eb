# A slow Helper's keys were never reviewed

**Found by** a model, testing 0.6.0.

**How it showed.** A Helper gave its keys at once, but took 2.5 s over other requests. No new task was confirmed, and no alarm said
why. The Leader never learned of a rotated key, so when that Helper was lost, all 1,000 waiting reports were rejected.

**Cause.** A review's timeout followed only the quick polls of `hpke_config`, and stayed at 2 s however often it ended.

**Fix.** It doubles with each review of the task that fails, up to 32 s, like that of the question before it (`leader/peer/watch.rs`).

**Cost.** A Helper that answers polls and hangs on reviews delays its own watcher by up to 32 s for each address, where it was 2 s.

**Tests.** The cases `slow-helper-hides-a-lost-key` and `slow-helper-never-confirms-a-task`.
