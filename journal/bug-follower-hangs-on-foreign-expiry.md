# With a Janus Leader, a follower whose position has expired waits for ever (open)

**Found by** a model tester, with an unmodified Janus 0.7.135 as the Leader and a `report_expiry_age` of a day.

**How it shows.** A follower that starts 30 hours back prints nothing, and says "the reply is not a DAP server's: HTTP 404".

**Cause.** Janus calls expired hours too small, so the follower joins them until it reaches live reports. Janus takes that job, but
hides any whose interval starts before its expiry, so each poll gets a bare 404. A proxy with no backend answers the same.

**No fix was built.** Taking a lasting 404 for an expiry would have a faulty proxy make the follower skip hours. That needs proof
that polls get through, and the only proof is a request for a later hour, which closes it. Start a follower with a new position
file `--from` the first hour that has not expired.

**Test.** The case `follower-behind-a-foreign-expiry`, which is expected to fail.
