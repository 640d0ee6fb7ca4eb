# The outside check of 0.8.0

Model-made, by a tester who wrote none of the product. An outside client and collector recorded every request and reply, while two clusters of three nodes were
killed, paused, cut off, wiped and restored. A judge then checked the record against a list of the manual's promises. Debug builds ran on 12 shared cores.

**On the final build, 75d256b5, seven storms had 519,764 acknowledged reports and 13,536 results. None showed a wrong total, a double count, a stored share, a crash,
or a loss beyond what a restore or `recover` is documented to cost. Two storms failed on other points.** Each ran once on that build.

| Storm | Judge | Why it failed |
|---|---|---|
| Pings, slices, long sums, rounds, `batch_size` and Recorders, under nine kinds of fault and a narrow link | FAIL | After four brief stops of the whole Leader, 18 uploads were taken up to 90 s past `max_report_age`. By reading, that is the known issue in which such stops put the time in doubt. |
| Wrong clocks, flipped bits in a running node's log, little memory for jobs, noise on pings, and the manual's relay | PASS | |
| The Leader is lost and restored | FAIL | The judge's mistake. Two buckets were rightly called short, since each had lost a report that was dated ahead and stored before the loss. The judge was left as it is. |
| The Helper is lost and restored | PASS | |
| The Helper is recovered from one node, with wrong clocks | PASS | |
| Upgrade from 0.7.0, the Leader first | PASS | |
| Upgrade from 0.7.0, the Helper first | PASS | |

The judge caught all 14 faults that were planted in these records. Real Janus 0.7 and 0.9 passed all six runs: each as Leader and as Helper under faults, and over a narrow link.
Sixty outboxes behind a proxy's 429s counted 2,668 values once each, while the Leader allowed 206 new dates. Tasks that were launched after a Helper's restore lost no acknowledged report.

## What it found on earlier builds

- **A crash, in 020f20ca, which was meant to be final.** A replica that had to wait for a checkpoint of cooled sums doubled `Duration::MAX`, and its node aborted. A script with long late
  reports then aborted two of three Helper nodes, in a release build too. CI and six earlier storms on that code had not shown it. It is fixed, and the script passes on the final build.
- `collect --each` opens one more window after `keep_results` is added. `helper_unavailable` can outlast its cause while a `batch_size` task is held. Both are known issues.

These ran only on earlier builds:

| Build | Check | Result |
|---|---|---|
| 9d6db5aa | The Leader is recovered from one node | Exact totals. FAIL for that stale alarm, and for the documented hold, which the storm did not wait out. |
| 9d6db5aa | Another restore of the Leader | Exact totals. FAIL for the judge's mistake above, and since the judge still holds the stage `closed` to its earlier wording. |
| 9d6db5aa | 200 slices with torn writes and an outage; an upgrade with wrong clocks; a stopped `--each`, hundreds of gaps, and followers | PASS |
| cb9dfd27 | Batches that were forgotten after a month, also across restores | PASS, once two mistakes in the script were mended |

## Gaps

- Faults are planted in the record, and not in the product. The ping's circuit began as the product's test reference.
- After a restore, a marked result need hold only the reports that were sent after it. The ledgers of `batch_size` tasks are not judged then, nor after `recover`.
- Only one clock of a cluster was wrong at a time. No ID was old enough to be forgotten. Sums did not cool in the final upgrades, which left pings little time.
- The Python package was built from 9d6db5aa, so it lacks the rule that a task with noise gets no new dates. The Rust, C and browser clients were not run.
- Not run: tokens and upload headers, full disks, `use_proxy`, dropping a forgotten task's reports, going back to 0.7.0, and rounds of thousands of batches.
