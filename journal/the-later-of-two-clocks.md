# A Helper between two clocks goes by the later one

**The problem.** With one of control's voters down and another's clock behind, a Helper called current reports too early unless its Leader gave its
own time. Janus gives none, and takes that verdict as final.

| Option | Verdict |
|---|---|
| The later clock up to a day ahead, and 503 beyond | After a weekend's stop nothing would count, even with a splitsum Leader, which works today. |
| **The later clock, without a limit** | Chosen. If it is the wrong one, the Helper takes an early report that its Leader has already judged, into that report's own bucket. |

Nothing expires by the later clock. The Helper still tells it to a Leader only if that Leader's own time agrees, since a Leader seals on that word.

**Risk.** The simulator's checker still forbids taking a report that is over five minutes early. No seed in CI reaches that, but one with a Helper's clock ahead and a voter down could.
