# An empty POST stated no length

Found by a model tester of an earlier release.

**How it showed.** Behind a proxy that demands a length, DAP-09's `collect` and `task check` got 411.

**Cause.** `hyper` leaves out `Content-Length` for an empty body.

**Fix.** The shared HTTP client adds it to an empty POST or PUT.

**Cost.** None.

**Test.** `a_post_with_no_body_states_its_length`.
