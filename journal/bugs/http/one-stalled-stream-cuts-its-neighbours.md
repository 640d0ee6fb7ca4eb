# One stalled stream cut its neighbours

**Found by.** A model tester, on release 0.6.0.

**How it showed.** Nine seconds after one HTTP/2 upload got 408, its connection was closed under a sound one.

**Cause.** The refused stream stayed open for 60 s, but a connection that awaits anything for 35 s counts as stalled.

**Fix.** A stream that has its reply is reset once its 30 s are over.

**Cost.** None was seen.

**Test.** `tests/cases/http/one-stalled-stream-cuts-its-neighbours`, and `a_body_that_never_ends_fails_no_other_request`.
