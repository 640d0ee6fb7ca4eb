# SIGTERM cut off a slow upload

**Found by** a model tester, working on the front door. A bulk upload that needed 19 s was cut off 15 s after the signal.

**Cause.** The drain lasted 5 s, and a body may take 30 s.

**Fix.** After SIGTERM the drain lasts up to 35 s. SIGINT or a second signal still leaves it 5 s. An HTTP/2 client that
ignores GOAWAY has its new requests refused after 2 s, so that it cannot use all that time.

**What failed.** A second model tester showed that an HTTP/2 upload which paused for a second was still cut off, by the rule
for a connection that has had GOAWAY. A drain no longer applies that rule while a reply is owed
(`a_body_that_pauses_while_the_node_drains_is_still_stored`, which was not run on the faulty code). The same tester saw a stop
outlast the 40 s that the manual gave Docker, which is now 70 s.

**Cost.** A slow or stalled client can make a stop take 30 s longer, so the systemd unit allows 70 s.

**Test.** `tests/cases/upload/slow-upload-at-stop`.
