# Testing the Helper before a report is risked

## The problem
A Helper's verdict is final, and so is a job that it may have counted. In 0.1.0 that made three kinds of mistake permanent.
A URL that differed by a slash got every report rejected. A 415 from a proxy's fault halved a job that had been counted. And a
job that was too large for a proxy stuck until an operator split it. The work here is model-made, and the options below were
weighed by reasoning and in the simulator. None was timed.

## Parameters
| Option | Why not, or why |
|---|---|
| Pause when most reports are rejected | Anybody can upload junk, and so stop the task. |
| A test report with a broken proof, judged by its verdict | Works with any DAP-18 Helper. It cannot say what differs, misses the verify key, shows nothing under DAP-09, and leaves a rejection in the Helper's ledger. |
| The same request with a header, to which a splitsum Helper replies with a digest of each parameter | Chosen, with the verdict as the fallback. It needs no second endpoint that a proxy might not route. |

Digests are sent instead of values because two URLs may take 4 KiB, which is all that nginx allows an upstream's headers.

The first version tested just before sending. That was wrong: a Leader with the wrong parameters fails its own decryption, and
rejected the reports without ever asking. The test now comes before a job is made.

A Helper node can be a second behind a repair, while another has already passed the test. So a job in which no report passes
makes the node read control again.

The test cannot help when both operators have the same slip. Holding every undecryptable report of a new task would keep junk
pending, so the Leader holds a job only if it decrypts with a trailing slash added or removed.

## Size
Halving on 413 is not enough. A proxy that closes the connection leaves the job in doubt, and a job in doubt can never be
halved. Growing real jobs step by step has the same flaw, since the step that fails is a real job. So padded test jobs find the
limit, as in path MTU discovery. The Leader does not cap jobs as it plans them, since one upload can be larger than any cap. It
halves them before verifying, which costs a few small entries and a second read of the reports.

For the same reason a send that found no connection no longer counts as doubt, and nothing is sent while the test fails.
Otherwise every job that was open during an outage would be too doubtful to halve afterwards.

One case is left to an operator: a limit that is lowered after a large job has lost its reply.

## `invalidMessage`
Requiring status 400 mends the 415, but a proxy that damages bodies gets a true 400 for a job that was counted. Never halving a
job in doubt would let one poisonous report block its batch after any crash. So such a job is halved only after half a minute in
which, six times, a test job of its size passes at the same address and the job is refused again. A proxy that damages that
one job alone for longer cannot be told from a Helper that refuses it.

## Clocks
`Date` is one machine's wall clock, or a proxy's, which is why `task check` passed a cluster whose time was wrong. The Helper now
states its cluster time. Reading the voters' clocks more often would only shorten the window after a suspend, so they are read
when it matters: just before a timestamp that this node's own wall clock allows is called too early.

## One reset is no size limit
A Helper lost power during a job that was larger than any that was known to pass. The Leader called the job too large, and its alarm
pointed to `task split`, which would have got the batch withheld. "Known to pass" was weak evidence: any other broken connection resets it.

That claim now needs the same patience as any other that can put a batch at risk. Six times in half a minute, a small test must pass and
one of the job's size must be cut off, and a small one must pass at the end. A Helper that flaps at random and passes half of all requests
gives that pattern once in 8,192 tries. The first test that disagrees ends it, so an outage costs one small request.

The search for the limit had the same fault in a harmless form: three padded tests that failed in an outage counted as a limit, and
jobs were split for up to ten minutes. A failure now counts only if a small test passes right after it.

## Finer points, as of format 6

Since a test cannot find everything at other software, such a task risks only about 100 reports until one has counted.
After that each lane sends eight at a time, with the alarm `reports_held`, and the first that counts frees the rest. The
wait between two sends grows from a second to a minute.
