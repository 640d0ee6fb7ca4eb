# Failures that were not about size made `upload` 12 to 100 times slower

Found by a model tester, who tried to break the fix that shrinks bulk requests. No release had it.

**How it showed.** Behind haproxy with one dead node of three, 940 of 20,000 reports were stored after 90 s. Behind nginx's
`limit_req`, the median request held one report. No data was lost.

**Cause.** Every transient failure cut the size to a quarter or a sixteenth, and a success added only a quarter. So once more than
one request in seven failed, the size sank to one report and stayed there.

**Fix.** A 429, a 503 or a connection that was not made leaves the size as it is.

**Still open, from reading.** Any other frequent failure, such as a 502 or a broken connection, still shrinks requests, since a limit
on size can look the same. So does any failure through a relay. This has no test yet.

**Tests.** `bulk_requests_keep_their_size_while_the_leader_is_unavailable`. The tester's two scripts measure speed, and so need an
idle machine. They are not among the cases.
