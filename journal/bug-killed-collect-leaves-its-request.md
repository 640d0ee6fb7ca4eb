# A killed `collect` leaves its request (open)

Found by a model tester, working on the clients.

**How it showed.** After SIGKILL the request stands, and closes its interval once that has enough reports.

**Cause.** A DAP request has no lifetime, and other collectors make one and come back hours later.

**Fix.** Not fixed. `collect` now says so as soon as it has to wait, and names `task cancel`.

**What did not work, or was turned down.** Withdrawing between polls only narrows the window, and costs two writes to control
a second. A lifetime that the collector asks for in a header would work, but is a new stored field and a new timer in
control, and was not built.

**Cost.** One more line on standard error.

**Test.** `a_collect_that_is_killed_leaves_no_request`, which is expected to fail.
