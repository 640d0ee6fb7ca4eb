# A refusal by closing fixed the date of a report that had not left

**Found by** two model testers, in 0.8.0.

**How it showed.** nginx's `limit_req_status 444` closes the connection after the head. An outbox's value, or a Recorder's ping, was then lost once its
bucket was collected. With 429 it counted.

**Cause.** Only a response could say that the body was withheld. Every error but a failed handshake passed for a request that had left.

**Fix.** A failure or a timeout while the body is held is `Withheld`. It is not `Connect`, since a bulk upload must still shrink its requests
for a proxy that closes on large ones. A success that comes before the body, such as a captive portal's, had the same fault. An empty one even
passed for the acceptance of a Leader that gives no receipts. It is now a failure of an unsent request.

**Test.** `a_head_that_is_refused_by_closing_has_not_arrived`, `a_head_that_gets_a_success_or_no_reply_fixes_no_date`.
