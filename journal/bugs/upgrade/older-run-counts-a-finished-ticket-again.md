# A run of 0.8.0 counted a finished ticket's lines again
**Found by** a model that tried to break [the change to `upload`](../../decisions/upload-tickets.md#every-run-is-told), before its release.

**How it showed.** Under one ticket, 0.8.0 failed with nothing sent, 0.9.0 succeeded, and 0.8.0 ran again. 100 lines gave 200.

**Cause.** 0.9.0 left out a field that it no longer uses. 0.8.0 took its lines for torn ones, went back to its own "unsent", and drew a new seed.

**Fix.** The field is written again. And only a line that is no JSON passes for torn, so this release does not do the same to a later one.

**Tests.** `older-run-counts-a-finished-ticket-again`, `a_whole_line_that_is_not_understood_brings_no_earlier_state_back`.

The same tester sent a file that had grown twice under two new tickets whose lines overlapped, and 120 lines gave 130. Each new ticket says
that its lines are new, so the refusal and the guide now say to leave out what any earlier ticket has had.
