# An outbox in the library

**The problem.** The library had `seal` and `send`, and left the queue to each program. A sealed report is of no use after weeks offline: its keys may be gone, and its
hour is collected. Sealing it anew under another ID can count twice.

| What is stored | Verdict |
|---|---|
| Sealed reports | Private on the disk, but recording needs keys, and they go out of date. |
| Measurements, dated when they are recorded | Refused once their hour is collected. It remains an option. |
| Measurements with an ID, dated once the Leader answers | Chosen. It costs one request for the Leader's key in each flush. |

A file for each measurement would take a block each, and a listing for each check of the bound. So `record` appends a line to one file, and a flusher replaces that file.

**Tests.** A device was killed at work 1,000 times against real clusters, with a bucket of its own for each measurement. All 1,314 that it had confirmed counted once, and so
did 39 that were stored just before a kill. That test fails if a dated report is queued again under a new ID. It passed when reports were dated anew, seconds later, so a
test against a scripted server pins the date, and that one did fail.

It adds about 400 lines of product code, and deletes about 15.
