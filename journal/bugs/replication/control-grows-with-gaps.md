# Control's memory grew with gaps and selected batches

A known issue of release 0.6.0, listed by a model. It is fixed from format 8 on, but for the last section.

**How it showed.** 2,000 batches with a gap after each took control's state past 10 KB. Each selected batch's ID stayed too, and
every new batch looked through all of them.

**Cause.** A task's `Closed` kept a sealed and a collected range for each gap, for good. Every group holds a copy, so a gap cost a
node 32 bytes about twenty times. 10,000 hourly tasks that are short every other hour would have taken 7 GB after 90 days.

## Gaps

The limit is one bit for each bucket that has not expired, since any of those may be open, and every lane must know which. Only
the chosen options were built. The figures are calculated, for one such task on one node.

| Option | After 90 days | After ten years | |
|---|--:|--:|---|
| As it was | 690 KB | 28 MB | |
| Drop the ranges before the expiry, alone | 690 KB | 690 KB | Open gaps are the greater part. |
| Ranges as differences | 86 KB | 3.5 MB | A lookup, which each upload makes, becomes a scan. |
| Share equal ranges among a node's groups | 35 KB | 1.4 MB | It saves nothing in checkpoints or messages. |
| Send groups only changes, and let them forget | | | A group that has missed one must be sent all. Control would still grow. |
| A bit for each bucket, alone | 6 KB | 220 KB | |
| **Bits, and forgetting a month after the expiry** | 6 KB | 8 KB | Chosen. |

A set is a list or bits, whichever is smaller, so a task with up to four ranges is stored as before. Bits begin with a pair that no
list can hold, so no frozen layout needed a copy. The sealed and the collected set share their bits while they are equal.

**Forgetting drops ranges, and never joins them.** A forgotten batch then looks expired, which refuses all that collected does. So a
caller that overlooks the archive can name a wrong cause, but cannot release twice. Earlier readings had feared the opposite, and that
had kept this open. Control's results and overlaps, restores, recalled releases, the ledger and a follower's obstacles now ask the
archive about buckets before the first that is remembered. The last range always stays, since a hand-over needs its end.

- **Why a month.** A lane that first hears of a bucket when it is already forgotten counts its reports as expired. It would have to
  be without a leader for that month, and no result depends on it.
- **A recalled release can be older than forgotten ones.** To note its range would have made those look remembered, so it is only archived.

## Selected batches

When a batch begins, those that are collected or have ended go to the archive, with a row under the hash of each ID and key.
3,000 of either kind leave control's state under 10 KB.

## Collection jobs

A task's jobs had five trees, whose first nodes alone come to about 3 KB, and collectors leave a job for each batch. Up to 16 are now
a list, from which a table is made for each change. The stored layout is the same.

`tools/tasks/bench.py rounds --rate 30000 --seconds 10` has 100,000 tasks under uneven load, on 3 + 3 nodes. These are resident MB,
over three alternating runs of each build on a quiet EPYC of 32 cores. Each run was cut off after 200 s, in its fourth or fifth round.
No task had enough gaps for bits, and none had a `batch_size`, so **the difference is the list's alone**.

| | Launched | Round 1 | Round 3 |
|---|--:|--:|--:|
| The Leader's largest node, before | 666 to 711 | 1,334 to 1,363 | 1,577 to 1,647 |
| After | 667 to 671 | 1,278 to 1,306 | 1,477 to 1,568 |
| Its other two, before | 630 to 633 | 1,045 to 1,087 | 1,228 to 1,314 |
| After | 628 to 639 | 998 to 1,010 | 1,119 to 1,294 |
| The Helper's three, with either | 563 to 579 | 808 to 852 | 916 to 1,041 |

## What still grows

**A node of 100,000 tasks is neither under 1 GB nor flat.** The wrong guess was that control's history made it so.
[A heap profile](../../decisions/memory-of-many-tasks.md) shows what does.

- Each run of selected batches that end without a result leaves a gap between those that are collected. Their buckets have no date,
  so those gaps stay.
- A backup's snapshot holds every selected batch, at about 60 bytes each, and is made in memory.

## Millions of batches

`cargo run --release --example batches` gives a Helper's control and one shard batches, with real files, and asks again for one in 10,007. These
are single runs on a busy Xeon. No selected batch ended without a result, and the shard had no reports.

| | Batches | Days | Resident MB | Control's state, KB | The shard's, KB |
|---|--:|--:|--:|--:|--:|
| 1,000 hourly tasks, with a result in half of their hours | 500,962 | 41 | 17 | 532 | 332 |
|  | 1,510,891 | 125 | 21 | 1,094 | 892 |
|  | 10,008,069 | 834 | 21 | 1,105 | 893 |
| One task's selected batches | 501,000 | 20 | 34 | 6 | 0 |
|  | 1,501,000 | 62 | 34 | 12 | 0 |
|  | 4,501,000 | 187 | 34 | 20 | 0 |

The gaps stop growing on day 120, when the first are forgotten. Selected batches were stopped short of ten million, since
their rate fell from 7,800 a second to under 3,000. Each new ID is looked for in every volume, which was most of an early profile.

## What the tests show

With forgetting and the archive of selected batches switched off, all four tests of control's size fail. With the archive's lookups switched off,
a forgotten batch is refused as expired, and is not released again. A selected batch's ID then gets a second number, so that lookup is needed for
more than the cause of a refusal. A test fails for each.
