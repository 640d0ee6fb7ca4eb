# A killed follower can repeat a batch into a pipe (open)

Found by a model tester of an earlier release.

**How it showed.** A follower that is killed while or just after it writes a batch into a pipe writes that batch again.

**Cause.** Writing to a pipe and moving the position are two steps, and a pipe cannot be read back.

**Fix.** None is possible on the writer's side. A restarted follower finds the same files whether it died just before the
write or just after it, so it must either repeat or skip. It repeats. Append to a file, or drop repeats by `start`.

**Cost.** None.

**Test.** `a_follower_that_is_killed_repeats_nothing_into_a_pipe`, which is expected to fail.
