# Open: a restored Helper withholds every new batch if its backup is over two minutes old (a regression from 0.6.0)

Found by a model tester, before 0.7.0. Its report:

**Build:** 26f0b409. 0.6.0 passes. **Kind:** a delay of up to ten minutes, by reading. Nothing is lost.
It is akin to the known `restarted-helper-withholds-ended-hours --reboot`, but the trigger is any ordinary `restore`, which the code means to spare.

**Promise:** BK1 (collectors change nothing). docs/guides/backups.md names a wait of ten minutes only for clocks that are two days ahead.

**How it showed:** first in the recorder's `losses` profile, where each batch came 147 s late. In the case, the Helper is lost an hour after its backup and restored at once, on right clocks. A bucket of ten seconds that begins after the restore has no result after 60 s: "this Helper has just started or its clocks have stepped".

**Cause (by reading):** `surely_passed` (`aggregator/src/backups.rs:31`) counts on from the restore's date, but `counted_from` (`core/clock.rs:265`) caps that at steady time. The restored watermark is the backup's, so over `WATERMARK_LAG` the new nodes take the gap for a step, and steady time is the backup's too.

**How often:** 2 of 2, and in one random run.
**Ruled out:** `--control`, with a fresh backup, passes. So does the case on 0.6.0, under like load.

**Open.** A fix was read through, and not coded: `counted_from` could be capped by `not_seen_to_step_forward`. But a new node cannot
tell an old backup from clocks that are ahead. A Helper restored on fast clocks would at once release buckets that have not
ended, and keep that time as proven. A second restore could then [release them again](../clocks/fast-helper-releases-twice.md), which
is worse than this wait.

**Test.** The tester's case, expected to fail.
