# Ctrl-C waited for a name server

**Found by** a model tester, on 0.6.0. A Python flush ended 19 s after it.

**Cause.** Dropping the runtime waited for the thread in `getaddrinfo`.

**Fix.** A call waits half a second for its threads, and leaves the lookup to end by itself.

**Cost.** None.

**Test.** `tests/cases/packages/ctrl-c-waits-for-a-name-server`.
