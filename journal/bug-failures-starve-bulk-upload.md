# Failures that were not about size made `upload` 12 to 100 times slower

Found by a model tester, who tried to break the fix that shrinks bulk requests. No release had it.

**How it showed.** Behind haproxy with one dead node of three, 940 of 20,000 reports were stored after 90 s. Behind nginx's
`limit_req`, the median request held one report. No data was lost.

**Cause.** Every transient failure cut the size to a quarter or a sixteenth, and a success added only a quarter. So once more than
one request in seven failed, the size sank to one report and stayed there.

**Fix.** A 429, a 503 or a connection that was not made leaves the size as it is.

**A second fix.** Any other frequent failure, such as a 502, a broken connection or a relay's, still shrank requests, since a limit on
size can look the same. But such a limit does not spare some requests of one size. So the client now remembers the largest that got
through, and a failure of one that is no larger changes nothing, until six come in a row or they have taken 10 s.

**Cost.** A limit that appears in the middle of an upload takes five more tries to find.

**Tests.** `bulk_requests_keep_their_size_while_the_leader_is_unavailable`,
`bulk_requests_stay_large_when_every_other_one_fails_whatever_its_size` and
`bulk_requests_shrink_below_a_size_that_has_got_through_if_a_limit_comes_later`. The tester's two scripts measure speed, and so need
an idle machine. They are not among the cases.

**What remains (open).** A model tester had a proxy answer 502 to two requests in three. In 90 s, 6,817 and 1,338 of 100,000 lines were stored, and with 503 all were in 65 s. At
one in two it passed. By reading, six failures in a row then happen often, and the size never climbs back. No fix has been tried: a quick failure of a lone report could
restore the earlier size. Test: the case `bulk-upload-crawls-behind-502s`, which may fail.
