# An asynchronous Janus below a path never confirmed a task

**Found by** a model tester, on release 0.6.0.

**How it showed.** Each poll for a deferred job got 404 from the ingress.

**Cause.** Janus does not know of a path that its ingress strips, so its `Location` starts with `/tasks/`. The Leader
resolved that against the host.

**Fix.** In Janus's dialect, such a location is taken to be below the Helper's address.

**Cost.** None is known.

**Test.** `deferring-janus-below-a-path`.
