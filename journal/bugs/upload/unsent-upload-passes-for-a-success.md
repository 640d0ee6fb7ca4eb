# An upload that had sent nothing passed for a success
**Found by** a model that tested 0.8.0's tickets.

**How it showed.** A run with no ticket waited for a key. Its retry was refused, and was told that run's ticket. The first run then gave up,
and deleted the ticket without a word. The retry said "it succeeded, unless it said that nothing was stored". 0 of 100 lines were stored.

**Cause.** A ticket's path could be learnt before its upload had begun, and only one of the two places that delete a ticket said so.

**Fix.** No run looks for other runs' tickets [any more](../../decisions/upload-tickets.md#every-run-is-told). A run makes its own only once it has the
keys, and prints its path only once it may send.

**Test.** `an_upload_that_gets_no_key_leaves_no_ticket_and_one_that_is_not_told_what_it_is_sends_nothing`.
