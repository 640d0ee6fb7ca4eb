# The Python package, and whole spans

**The problem.** A Python program needed a process for each report, which took 90 to 250 ms, and had no outbox.

The package wraps the library with PyO3, on Python's stable ABI, so one wheel of 3.7 MB serves 3.11 and later. Its crate is a member of the
workspace, for one lock file, and is empty without its feature. The form of a result and the check of a collector's key moved from the command into
the library, so each is written once.

**A runtime for each call.** One shared Tokio runtime would keep connections open, but its threads do not survive `fork`, which Python's servers use. So each
call connects afresh. For the same reason the outbox now unlocks its files before it closes them.

These are milliseconds, from three runs at a load of about 70 on 32 cores, with files in memory. The wheel is a release build, and the command and servers are
development builds.

| Call | 32 buckets | The command | 5,000 buckets | The command |
|---|---|---|---|---|
| `Outbox()` | 2 to 31 | | 5 to 9 | |
| `record`, each of many | 1 to 2 | | 2 to 5 | |
| `flush` of one | 15 to 280 | 90 to 252 | 27 to 73 | 125 to 148 |
| `queued`, of 10,000 and of 200 | 6 to 9 | | 0.3 | |
| `flush`, of as many | 2,290 to 3,150 | 340 to 590 | 930 to 1,640 | 220 to 600 |
| `Collector()` | 1 to 2 | | 4 to 5 | |
| `collect`, just after uploads | 2,040 to 2,070 | | 2,060 to 2,140 | |
| `collect` again | 13 to 21 | 118 to 147 | 31 to 54 | 129 to 186 |

The worst gap is a large flush, with 150 µs of CPU for each small report. That is [the library's stock cryptography](stock-client.md), which has since moved to several threads.

## `--align`

It first collected hours one by one, and gave up those that were short at midnight. So a quiet last hour was lost, although its day had results.

| Option | Verdict |
|---|---|
| Close an hour only once the rest of its day is known to be full | It keeps hourly results, but DAP cannot tell a batch's size without closing it. |
| Join the short hour to the next day's first | That is a follower without `--align`. |
| Ask for each span whole, and join a short one to the whole next | Chosen. Nothing is given up, and a kind of gap goes. The hours inside a span have no results. |

The package adds about 400 lines of product code. `--align` deletes about as many as it adds, 25.
