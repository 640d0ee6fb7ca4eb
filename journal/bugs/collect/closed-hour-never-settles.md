# Behind a proxy, `upload` into a closed hour said "run it again" for ever

Found by a model tester, who tried to break the fix for proxies that repeat a DAP-09 upload.

**How it showed.** Behind default nginx, ten runs of 600 lines for a collected hour each gave the same advice. No data was lost.

**Cause.** A refusal of a report that may have been stored earlier becomes `Error::Unknown`, and every such error was transient.
So `upload` stopped, and listed the lines among those to send again.

**Fix.** Such an error is no longer transient if the refusal is for good, whether the doubt comes from a proxy, a relay or the
client's own earlier try. `upload` goes on, and lists the lines as "no longer taken, but perhaps counted before". A refusal of a
key stays transient, since a new key may help.

**What was turned down.** A new variant or field: a program that matches on `Error::Unknown` would break, or take the report for one
that was never stored. So the start of the cause marks the error as final.

**Tests.** The case `closed-hour-never-settles`, and `a_closed_batch_does_not_show_that_a_proxy_s_earlier_put_was_not_stored`.
