# `task end` succeeded while a lane still took uploads

**Found by** a model tester who checked a record against the promises.

**How it showed.** With a Leader's two triples cut off from each other, `task end` exited with 0, and the Helper then ended the task too. The second
triple acknowledged uploads for as long as the cut lasted, and they were rejected.

**Cause.** The command told the lanes, and dropped the outcome.

**Fix.** It answers 503 until every lane has heard, so the command tries for 30 s and then fails, saying that the Helper must wait. `task withdraw`
reads every lane's ledger first, and so already failed.

**Cost.** `task end` at a Leader exits with 1 while any lane lacks a majority, although the end is recorded.

**Test.** The case `end-beside-a-cut-triple`.
