# SIGTERM cut off a slow upload

**Found by** a model tester, working on the front door. A bulk upload that needed 19 s was cut off 15 s after the signal.

**Cause.** The drain lasted 5 s, and a body may take 30 s.

**Fix.** After SIGTERM the drain lasts up to 35 s. SIGINT or a second signal still leaves it 5 s. An HTTP/2 client that
ignores GOAWAY has its new requests refused after 2 s, so that it cannot use all that time.

**Cost.** A slow or stalled client can make a stop take 30 s longer, so the systemd unit allows 70 s.

**Test.** `tests/cases/slow-upload-at-stop`.
