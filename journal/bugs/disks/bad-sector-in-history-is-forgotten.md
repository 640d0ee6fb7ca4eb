# A bad sector in history failed a backup, and was then forgotten

**Found by** a model tester.

**How it showed.** `backup` failed, the replica was not rebuilt, and `status` was healthy.

**Cause.** A replica is rebuilt once the device has stopped it three times. After it had opened again, nothing read that
sector. The failed read was also final for its caller.

**Fix.** A replica that an error of the disk has stopped is scrubbed as soon as it opens, so a lasting fault recurs
within seconds. The read is tried again at the next leader.

**Cost.** One more scrub after each passing fault.

**Test.** `bad-sector-in-history-is-forgotten`, also with `--flip`.
