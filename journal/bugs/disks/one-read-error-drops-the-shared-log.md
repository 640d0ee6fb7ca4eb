# One failed read at a start dropped the shared log

**Found by** a model tester, from reading the code, and then shown on real processes.

**How it showed.** The Leader lost power, and each node had one read fail as it started, of the shared log's `salt`. Each deleted its shared
log, which holds up to 45 s of acknowledged entries. In a young cluster that was everything, and it never served again.

**Cause.** [The fix for bad sectors](bad-sector-is-never-repaired.md) gave a file up after one error, if the disk then passed its test.
A fault that has just passed looks exactly like that. The shared log's segments, the witness and the `node` file were given up the same way.
So was the directory, and three nodes without one cannot find each other. A node that stopped then wrote its empty directory over the sound one.

**Fix.** Each of those reads is tried six times over 3 s, and those of the shared log and `node` once more after the disk has passed its test. A file that stays unreadable for longer, on a disk that passes its test, is a bad
disk, of which a group bears one at a time. An empty directory is never saved.

**Cost.** A start takes 3 to 6 s longer for each file that cannot be read.

**Tests.** `sick_disks::reads_that_fail_only_for_a_moment_after_a_power_cut_lose_nothing`,
`sick_disks::a_directory_that_cannot_be_read_at_one_start_is_still_there_at_the_next`, and the case `one-read-error-at-start`.
