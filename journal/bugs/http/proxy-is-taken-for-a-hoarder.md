# A proxy in use was closed beside stalled strangers

**Found by** a model-made run of the checks. `stalled_streams_are_limited_over_all_connections_and_refuse_no_other_stream` once had its proxy's
connection closed, at twice as much load as cores.

**Cause.** While connections that hold only unfinished requests have too much memory, each had 50 ms to finish one, whatever it had done before.
A proxy passes a head on before its body, so one whose clients are 300 ms away, or that waits for a core, got GOAWAY like a stranger. The case below shows it every time.
That this was also the test's failure is inferred: its error fits a GOAWAY between two rounds.

**A wrong attempt to repeat it** paused the test's whole process. That paused the strangers too, so they were always more overdue than the proxy.

**Fix.** Such a connection has the patience that its requests have earned it, as an idle one has, up to the 2 s of any request.

**Cost.** A stranger can earn the same with seven requests, and newcomers may then wait those 2 s. It could already keep its place by always having one
request under way. A proxy's new connection still looks like a stranger's until a request of its has arrived whole.

**Tests.** `tests/cases/http/proxy-beside-stalled-strangers`, which was seen to fail without the fix, and
`a_proxy_in_use_outlasts_strangers_that_hoard_but_not_the_patience_of_any_request`.
