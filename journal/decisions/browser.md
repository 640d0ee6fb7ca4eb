# The browser package

**The problem.** A web page could use only `@divviup/dap`, which has DAP-09, four types, no meaning and no outbox.

| Option | Verdict |
|---|---|
| Rust makes reports and reads replies, and TypeScript sends them | Not built. Keys, receipts, retries and the flush would each be written twice. |
| The whole client in WebAssembly | Chosen. Only HTTP, timers, two hashes and the outbox's store differ. TypeScript has the API, IndexedDB and the tabs' lock. |

It adds about 650 lines of product code. The flush moved behind a `Store`, and the reading of bare measurements moved from the Python package into the library.

**Keys.** A page cannot read another origin's `Age` header, so the library would think a cached key younger than it is, and a report under
the Helper's dropped key is lost in silence. So no key is kept between flushes, and the browser's cache, which knows the age, holds the Helper's. The Leader's
is never cached. When it was, as a test, a flush no longer failed at asking a stopped Leader for its key, which is what keeps it from dating reports.

**The store** holds the same bytes as the file does, in pieces. Opening the database for each transaction was simpler, but `record` then took 9 to 13 ms in Firefox,
against 2.7 to 3.6 on a kept connection (in Chromium, 1.4 to 3.0 against 0.8 to 2.4).

**Size or speed.** Every visitor downloads the module, and few have a long queue, so it is compiled for size. At least a third of it is the HPKE suites.

| `opt-level` | Size | With gzip | First flush of one, ms | Flush of 2,000, ms |
|---|---|---|---|---|
| 3 | 2.29 MB | 699 kB | 156 to 231 | 2,330 to 2,970 |
| `s`, chosen | 1.35 MB | 444 kB | 124 to 137 | 2,930 to 3,710 |

## Times

These are milliseconds, from three runs at a load of about 30 on 32 cores, with files in memory, so a real disk adds its sync to `record`. The command and
servers are development builds. Every total was exact.

| Call | Chromium | Firefox | The command |
|---|---|---|---|
| A page's first `open`, from loopback | 62 to 102 | 43 to 82 | |
| A later `open` | 3 to 5 | 4 to 5 | |
| `record`, each of many | 1.2 to 1.8 | 2.1 to 4.3 | |
| `queued`, of 50 | 2 to 3 | 1 to 3 | |
| `queued`, of 2,000 | 49 to 51 | 21 to 29 | |
| `flush` of none | 5 to 10 | 5 to 8 | |
| `flush` of one, 32 buckets, a page's first | 90 to 145 | 36 to 92 | 67 to 98 |
| `flush` of one, 5,000 buckets | 48 to 58 | 56 to 68 | 85 to 138 |
| `flush` of 2,000, 32 buckets | 2,350 to 3,300 | 2,040 to 2,450 | 134 to 160 |
| `flush` of 50, 5,000 buckets | 890 to 1,090 | 840 to 890 | 121 to 203 |
| `flush` of 200 under DAP-09 | 970 to 1,370 | 840 to 1,150 | 164 to 210 |
| The longest delay of a page's timer during those three | 26 to 91 | 13 to 24 | |

The worst gap is a long queue, at 15 to 20 times the command's time, since the page has one thread and portable cryptography. A flush lets the
page run between reports, once 8 ms have passed.

## Narrowing that gap

In Chromium's profile of a flush of 2,000, X25519 took 57%, Prio3 11%, the rest of HPKE 5%, and all waiting, for the Leader or IndexedDB, 11%. For each share, `hpke`
multiplies by the base point twice, and did so without tables.

These are milliseconds for a flush of 2,000 with 32 buckets, in three alternating runs against release servers, with exact totals. Chromium had eight cores
for itself and the servers. Firefox ran on shared ones, at a load of 100 to 300. "Sealing" runs from a round's stored dates to its first request, and is the floor on one thread.

| Module | With gzip | Chromium | Of that, sealing | Firefox |
|---|---|---|---|---|
| Before | 445 kB | 2,713, 3,236, 2,304 | 2,398, 2,894, 2,024 | 5,611, 3,746, 2,158 |
| With `curve25519-dalek`'s tables | 478 kB | 2,194, 2,318, 1,549 | 1,824, 1,960, 1,275 | |
| And that crate at `opt-level` 3, chosen | 482 kB | 1,868, 1,807, 1,334 | 1,523, 1,500, 1,081 | 3,551, 1,890, 1,211 |
| And Prio3, the client, the hashes and AES too | 534 kB | 2,086, 1,815, 2,103 | 1,677, 1,511, 1,704 | |
| The command, beside each | | 153, 159, 229 | | 339, 212, 153 |

The last two modules also [rewrite the queue less often](outbox.md). A long flush is 1.5 to 2 times as fast, for 8% more to download and no code. It still takes 6 to 12 times
as long as the command. In Chromium, nothing clearly changed for a flush of one (35 to 38 ms once warm), of 50 with 5,000 buckets (1,000 to 1,220, mostly Prio3's 128-bit
products), or of 200 under DAP-09 (930 to 1,400, mostly its 200 requests).

Three ways were not built. Tables for the operators' keys, and the browser's own X25519, would each put an HPKE of our own [on devices](stock-client.md). Workers would need
more of a site's bundler and security policy. WebAssembly's SIMD was not tried, since `curve25519-dalek` has no code for it.

## Kills

In one run, Chromium was killed 50 times while three tabs recorded and flushed, with the clock in another hour at each start. Each value had a bucket of its own.
All 1,225 confirmed values counted, and no value counted twice. No power cut was tried.
