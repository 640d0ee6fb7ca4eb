# Behind a limit on size, failures by chance made `upload` send a file four times over

Found by a model tester, who tried to break [the fix that lets requests regain their size](../upload/failures-starve-bulk-upload.md).
No release had it.

**How it showed.** With a limit of 20 KB and 30% of the other requests failing, a file's bytes were sent 4.3 times, against 2.0
before that fix. Every report was counted once.

**Cause.** A request that gets through just after it has failed takes the size to four times the largest that has got through.
Behind a real limit, that costs a refused request each time.

**Fix, for 413.** That status says that the size was at fault. The client keeps the smallest request that got it, and no such jump
goes above four fifths of that. The tester's script then gave 2.2 and 2.3 times. Steady growth is not capped, so a limit that is
lifted is still outgrown.

**Open: a limit that shows only as 502 or a broken connection, or that is behind a relay.** Nothing tells it from a run of failures
by chance. The script gave 3.8 times. Three rules that shorten the jump after each failed one were tried in a model of the sizing
code. They cut the bytes from 4.0 to 2.1 or 2.8 times, but one sender without a limit then needed 24 to 48% more requests when two in three
failed, which is the other bug. So they were left out.

**A wrong guess.** That a proxy's 413 takes the branch for the Leader's. It is not a DAP server's reply, so it is a transient failure.

**A fault in the fix.** A model tester lifted a limit of 2 KB and then failed 60% of the requests. Under 800 of 10,000 lines were stored in 45 s,
since the cap only ever fell. It is now dropped once a request of the refused size gets through
(`a_413_is_forgotten_once_a_request_of_its_size_has_got_through`).

**Cost.** After a limit has been lifted, a client that met it grows only steadily until it has passed the refused size.

**Tests.** `a_failure_by_chance_does_not_send_bulk_requests_past_a_size_that_was_too_large`, which failed without the fix, and
`a_limit_that_shows_only_as_502_costs_no_more_than_a_413`, which is expected to fail.
