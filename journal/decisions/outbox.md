# An outbox in the library

**The problem.** The library had `seal` and `send`, and left the queue to each program. A sealed report is of no use after weeks offline: its keys may be gone, and its
hour is collected. Sealing it anew under another ID can count twice.

| What is stored | Verdict |
|---|---|
| Sealed reports | Private on the disk, but recording needs keys, and they go out of date. |
| Measurements, dated when they are recorded | Refused once their hour is collected. It remains an option. |
| Measurements with an ID, dated once the Leader answers | Chosen. It costs one request for the Leader's key in each flush. |

A file for each measurement would take a block each, and a listing for each check of the bound. So `record` appends a line to one file, and a flusher replaces that file.

**One rewrite a round.** A flush sends 1 MB of reports in each round, and replaced the file before and after each. Now one change removes a round's reports and dates the next's.
These are milliseconds through Python, in four alternating runs, on a real disk and at a load of 90 to 170. Every total was exact.

| Flush of | Two rewrites | One | The command |
|---|---|---|---|
| 10,000 with 32 buckets | 5,543, 4,804, 3,969, 2,252 | 3,803, 3,784, 2,436, 2,139 | 550 to 1,970 |
| 200 with 5,000 buckets | 2,571, 2,155, 1,739, 1,337 | 1,761, 1,519, 979, 1,319 | 260 to 640 |

The gain, from 1 to 44%, is in waiting: the CPU stays at about 170 µs for each small report, and a flush of one round does what it did. The command remains two to four times as
fast. It has [our own cryptography](stock-client.md), and eight requests under way, where a device has one.

**Tests.** A device was killed at work 1,000 times against real clusters, with a bucket of its own for each measurement. All 1,314 that it had confirmed counted once, and so
did 39 that were stored just before a kill. That test fails if a dated report is queued again under a new ID. It passed when reports were dated anew, seconds later, so a
test against a scripted server pins the date, and that one did fail.

It adds about 400 lines of product code, and deletes about 15.
