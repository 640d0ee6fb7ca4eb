# A spell of 429s cost an outbox its queue (partly open)

**Found by** a model tester, before 0.7.0.

**How it showed.** A proxy shed uploads with 429 and passed probes. 300 values were dated, their bucket was collected during the
pause, and the next flush deleted them all.

**Cause.** Any reply fixed a report's date, though by the manual a 429 has had no effect.

**Fix.** A date is taken back if each try found no connection or got a 429. The ID stays.

**What remains.** A 503 proves nothing, so a proxy that sheds with that still costs a flush's first round.

**Test.** `tests/cases/packages/rate-limit-costs-an-outbox-its-queue`.

**Replaced after 0.7.0,** since [a 429 proves nothing either](delivered-429-counts-twice.md). One value goes first, and only it is at stake.

**Later.** If the 429s begin in mid-flush, a whole request is at stake: one run lost 53 of 300 values. `--all` and `burst-limit-costs-an-outbox-its-queue` are expected to fail.

## Why the device alone cannot save the rest
A device that has had 429s for a report, and later hears that its bucket is collected, has seen the same whether or not a proxy delivered
it first. In one history a new date counts it twice, and in the other the old date loses it. Only the Leader could tell them apart.

| Option | Verdict |
|---|---|
| A new date under the same ID | The operators drop an ID an hour after its batch is collected. A device that is away for a night, the usual one here, is too late. |
| Ask the Leader whether it had that ID | The same: it no longer knows. Keeping IDs until `max_report_age` would take a week's where an hour's do now. |
| A new date only within that hour | The report with the new date can itself be held up past the hour, and then counts twice. |
| Smaller requests | They lose fewer values, but only one value in each request passes the test, at a round trip for each. |

So the outbox keeps its promise of at most once, and tells the program of each value that it gives up.

## What can be saved: a report that never leaves
The argument above holds only once the body has left. A rate limit needs only the head, so the outbox now asks with `Expect: 100-continue` before
any report leaves for the first time. If the refusal comes first, the device knows that it sent nothing, and takes the date back. That covers the
lone first value and a limit that begins in mid-flush, for any length of absence, and a 503 as well.

| Also weighed, by reasoning | Why not |
|---|---|
| Rounds of 1, 1, 2, 4 and so on | That passes `burst-limit-costs-an-outbox-its-queue`, but meets a limit on requests sooner. If each request is refused by chance, each value is at stake as often as before. |
| Sending the probe to the upload's path | It saves only the first value, and takes one of the device's allowed requests. |

**Cost.** One round trip for each request with new reports, or a second at a server that ignores the header. A node says 100 at once if the head is that
of a small upload to a task that it knows and its memory is not short, and gathers the body as usual. Leaving every such request to a handler cost it about 100 µs a report,
against 43. Saying 100 to every small one would put the body ahead of the node's own refusals. `fetch` forbids the header, and a relay's request is one sealed body. A proxy that says 100 and then 429 costs what it did.

**Test.** `nginx-limit-costs-an-outbox-nothing`, with real nginx.

## The rest: the Leader tells
The table above rejects asking the Leader, since it drops an ID an hour after collection. **That was wrong.** Since format 5 a shard keeps a collected
bucket's IDs until their expiry, unless it holds four million later ones. So most Leaders know for a week, and every one for an hour.

An outbox whose own date is refused now asks which of those IDs were never claimed, and dates them again. This needs nothing of the path, so it covers
browsers, relays, proxies that read the body first, and a kill just before sending. The hard part is that an ID's absence must not be the shard's forgetting.

| How a shard could know that it still has a bucket's IDs, by reasoning | Verdict |
|---|---|
| Trust the hour of grace | It runs by the watermark, which can jump, and most devices come later. |
| Store the latest expiry that was forgotten early | A new layout, and an upgraded shard does not know what format 7 forgot. |
| Name the task and bucket in each kept cohort | It doubles millions of rows, and each question scans them. |
| A marker that the first probe claims | Writes in every shard for each quiet task, and it outlives the IDs if the task had no room for a cohort then. |
| **A marker that the shard puts in the cohort when the bucket is collected** | One record for each bucket and shard, and no new layout. It leaves with the IDs, and a restored shard has none. |

A recovered shard can have the cohort and lack some claims, so the Leader also says no for any bucket whose result would be marked as incomplete.
The Helper's own index is a second guard, since the ID stays the same. A line in the queue now says whether a flush dated it, since a date that the app chose must stay.

**What remains** (`--untold`). Another implementation does not answer, a busy Leader forgets, and a shard that had no report of the bucket has no marker. With 100 reports
and 16 shards, that last is one value in 600, but it is
every value of a bucket that was otherwise empty (`recorder-counts-each-period-once --cut-off --alone`). For these the argument above holds.

**A double count in the first version.** A model tester shortened `max_report_age` with `task repair`, after three reports of a bucket had been claimed.
That bucket then had two cohorts. The short one, with the counted IDs, expired, and the marker joined the long one. The Leader said "never counted" of 20
counted reports, and the ledger had 140 of 120. A task that has been repaired now gives no proof. Refusing only past the present age would miss a marker that
a later close puts back. The test is `only_a_task_that_was_never_repaired_shows_that_a_report_has_not_counted`.

**A leak in the first version.** The same tester had a mock Leader say "never counted" once the Helper had forgotten the ID, and an honest Helper counted the value in two
buckets. Each repeat would spend epsilon again. Allowing one new date would still double it. So an outbox does not ask if its task has noise (`--noisy`). Without noise, a Leader
that lies and can read results already learns a value by padding its batch.
