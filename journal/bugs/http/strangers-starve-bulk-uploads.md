# Strangers that stall starved bulk uploads (partly open)

**Found by.** A model tester, on release 0.6.0.

**How it showed.** Beside 200 strangers that announced 4 MB and stalled, all 12 uploads of 0.5 MB got 503, with 8 MB for
bodies.

**Cause.** All bodies waited in one queue, where each stranger's turn held up to 4 MB for up to a second.

**Fix.** Bodies of each power of two in size share one place in that queue, as each partner's do. So an upload waits for
one body of each other size, and no size starves. All 32 uploads then got 200.

**Cost.** Under overload, sizes get turns in rotation and not in order of arrival.

**What is left.** Strangers that announce an upload's own size share its queue. Until it stalls, such a stranger is any
distant sender, and a node reads no address. So no order can prefer the upload, and enough of them fill any memory. With
8 MB, 200 of them made it wait 4 s, and 900 get it a 503. Keeping unfinished bodies on disk would only hand them the
disk.

With the usual memory and 900 strangers that announce 4 MB, 25 of 27, 4 of 7 and 28 of 28 uploads got 200 in three runs on
a busy machine. Those 503s [probably came from the case itself](../../decisions/one-outcome-for-each-run.md), and that run must now pass.

**Test.** `tests/cases/http/strangers-starve-bulk-uploads`. With `--announce 500000 --strangers 900` it is expected to fail.
