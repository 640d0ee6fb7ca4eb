# A Helper between two clocks goes by the later one

**The problem.** With one of control's voters down and another's clock behind, a Helper called current reports too early unless its Leader gave its
own time. Janus gives none, and takes that verdict as final.

| Option | Verdict |
|---|---|
| The later clock up to a day ahead, and 503 beyond | After a weekend's stop nothing would count, even with a splitsum Leader, which works today. |
| **The later clock, without a limit** | Chosen. If it is the wrong one, the Helper takes an early report that its Leader has already judged, into that report's own bucket. |

Nothing expires by the later clock. The Helper still tells it to a Leader only if that Leader's own time agrees, since a Leader seals on that word.

**Later: a node that has counted the time itself.** Only a stop can put the later clock days ahead and make it right. A node that has once had an
undisputed reading has run through no stop since, so it gives 503 for a report that is over a day ahead. It does not call the report too early, since
a suspended machine's monotonic clock stands still. The day is kept so that two clocks that were behind, of which one is corrected, stop nothing.

**Later still: a node that starts during the dispute.** Alone, it sees just what it would after a long stop with one clock behind. So it asks the other
voters for the time that they have counted, and passes that on in turn. Asking only whether they have one would not do: a node that starts soon after
a real stop has the watermark's time, and would then refuse every current report. If all voters have stopped at once, none has counted anything, the
two histories are the same, and in one of them the job must count. That stays open (`nor_does_it_admit_one_after_all_nodes_have_stopped`).

**Risk.** The simulator's checker still forbids taking a report that is over five minutes early. No seed in CI reaches that, but one with a Helper's clock ahead and a voter down could.
