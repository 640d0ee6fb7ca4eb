# With a Janus Leader, a follower whose position had expired waited for ever

**Found by** a model tester, with an unmodified Janus 0.7.135 as the Leader and a `report_expiry_age` of a day.

**How it shows.** A follower that starts 30 hours back prints nothing, and says "the reply is not a DAP server's: HTTP 404".

**Cause.** Janus calls expired hours too small, so the follower joins them until it reaches live reports. Janus takes that job, but
hides any whose interval starts before its expiry, so each poll gets a bare 404. A proxy with no backend answers the same.

**A wrong guess.** This file once said that the only proof that polls get through is a request for a later hour, which closes it. It
does, but the follower is about to ask for that hour anyway.

**Fix.** Once a job has been taken and then hidden five times in a row, the follower tries each later start that has ended. The first
that is answered is the proof. It skips to there only if the first request is still hidden 13 s later, and the later one still
answered. Behind a proxy that bars every poll nothing is answered, so it stays where it is.

**Cost.** Behind such a proxy, the follower leaves a request for each bucket that has ended.

**Test.** The case `follower-behind-a-foreign-expiry`, also with `--barred`. Its Leader is a stand-in: the fix has not met Janus itself.
