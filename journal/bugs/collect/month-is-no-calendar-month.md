# A month was 30.44 days, and weeks began on Thursday

Found by a model tester, on release 0.7.0.

**How it showed.** `--align 1month` closed batches at 13:00 on a Thursday, for good.

**Fix.** `--align`, `--last`, a time "ago" and `time_precision` refuse months and years. Ages and timeouts still take them, since
they set no edge. An `--align` of whole weeks needs `--week-begins`.

Making Monday the default would have moved the edges of running followers without a word. Taking the day from `--from` would let
`--from "2w ago"` move them at each start. Calendar months were left out: a follower's spans have one length, and days can be added up.

**Cost.** A weekly follower of 0.7.0 stops until it gets `--week-begins thursday`.

**Test.** `month-is-no-calendar-month`.
