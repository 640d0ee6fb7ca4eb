# Open: a copied outbox counts twice

**Found by** a model tester, by reading 0.6.0's manual. Ten undated values counted twenty times when a backup of their folder
was flushed 30 hours later.
The operators catch the repeat until they forget the IDs, at the latest a day after `max_report_age`.

**Cause.** An ID counts once only under one date, and each copy chooses its own.

**Fix.** None was built. A copy has the same bytes whether the original was flushed or, as in the case's control, only moved.
So the device must either send both kinds or lose both. Dating a value as it is recorded would lose those of every device
that is offline for long. The Leader could tell only by keeping every ID for good, across buckets, since a backup may be
restored at any age.

**Left to try.** A stamp of the queue file's birth time would show most copies, though no image of a disk, and their values
could wait for the user's word. That would also strand the values of a folder that was moved between file systems, which the
manual allows, on devices that nobody attends.

**Test.** `tests/cases/packages/copied-outbox-counts-twice`, which is expected to fail. It shows the two dates, and with
`--days-later` the count. An unfinished `upload` is now remembered at
any age: `an_unfinished_upload_is_remembered_however_old`.

**Read again after 0.7.0: it cannot be fixed.** Take two histories. In one a device copies its folder, flushes, and is later restored from the copy. In the
other it copies the folder, is lost before any flush, and is restored. The device has the same bytes in both, and must send in only the second. So somebody else
must remember, and once the operators have forgotten the IDs nobody does. A counter for each device at the Leader would remember, but it links a device's
reports, never expires, and no other Leader has it. A marker such as `CACHEDIR.TAG` keeps the folder out of some backups, which only chooses the loss of the
second history for the user, and invites cleaners to delete confirmed values.

**The Leader's word on uncounted reports does not help.** [It speaks of one bucket](rate-limit-costs-an-outbox-its-queue.md#the-rest-the-leader-tells), and a copy
does not know the date that the original chose. While the Leader has that ID, it already refuses the repeat.
