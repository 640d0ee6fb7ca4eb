# The status page showed what it did not know as fact

Found by a model tester, working on the status page. It charted an unknown backlog as 0, said that there were no tasks
after one was replaced, showed refusals as exact after a crash, kept a healthy title for a dead node, and rounded a
bucket's length.

**Cause.** Samples did not say how many lanes they covered. The list of tasks was redrawn only when its length changed.
The title was set only on success, and the ledger's warning existed only in the command.

**Fix.** Each sample counts its lanes, and the line breaks where some are missing. The other four are mended in
`page.js`. The page also gained each node's room, the groups and the backlog's size, and no longer lists what was not
compared as passed. For the outlook of `status`, the page sends back its last reading of the
backlog, and the node extrapolates with the command's own code. So no overview waits for a second reading.

**Cost.** None.

**Test.** `the page follows a replaced task, and shows what it does not know as unknown` in
`tools/interop/src/status.test.ts`, and the test after it for the outlook.
