# Open: a burst of junk stops a task with a batch size

Found by a model tester, on release 0.6.0.

**How it showed.** A batch lacked one report. After 90,000 invalid ones, a valid one had not counted in 90 s.

**Cause.** Each invalid report takes the last place for a round trip, and a lane with 256 waiting jobs makes no new one.

**A fix that was undone,** since it could fill every disk (`bug-overtaken-junk-fills-the-disks.md`). After eight jobs in a row with no valid report, each lane gives its newest reports a job of their own every 3
s, which goes first. In the case the valid report counted after 7 s. The junk then has the whole next batch to pass
through.

**What was turned down, or remains.** Sending more reports than there are places could overfill the batch. Junk that
never stops still slows a task, since the newest report is then seldom valid.

**Cost.** About ten more open jobs each time, up to 4,096 in a lane.

**Test.** `tests/cases/junk-burst-stops-a-sized-task`, expected to fail.
