# What format 8's fixes cost a report

No fix was meant to touch a report's path, but the log has new assertions, and each entry is compared with the last known commit.

**Method.** `splitsum bench --mode http2 --rate 60000 --seconds 10`, release builds, four alternating runs on an otherwise idle 32-core AMD EPYC
(family 25, model 1). Every total was exact.

| | 0.7.0 | 6b7c01df |
|---|---|---|
| CPU a report, µs | 70.9, 70.9, 76.2, 76.2 | 73.4, 72.0, 82.1, 89.9 |
| p99, ms | 29.7, 30.7, 34.0, 40.2 | 29.8, 29.7, 37.9, 45.6 |
| Seal to result, s | 0.84 each time | 0.88, 1.02, 0.88, 1.02 |

The new build took more CPU in each pair: 2 to 4% in the first two, and 8 and 18% in the last two. Both builds slowed as the runs went on, and
the last run waited 1.2 s for the host's cores. So there is probably a cost of a few percent. Its cause has not been looked for. Bytes to disk and
between nodes did not change.

On a busy machine, with debug builds, launching 2,000 tasks took 10.7 to 15.1 s against 9.4 to 9.9 s. Each launch now asks every group which
numbers are in use.

**Open: many proposals at once.** `many-proposals-crawl` takes 88 and 89 s on a nearly idle machine, against 13 s for 0.7.0 and a limit of 60. It is
now expected to fail. The likely cause is the same round of questions, which lies between a command's reading of the revision and its change, so
that more commands are overtaken. Letting concurrent calls share one round was built, did not finish within 75 s, and was dropped. That suggests that
the round's delay matters, and not its load. Asking before the revision is read, or once for each leader of control, has not been tried.
