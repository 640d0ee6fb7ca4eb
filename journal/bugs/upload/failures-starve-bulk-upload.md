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

**A third fix.** A model tester had a proxy answer 502 to two requests in three. Six failures in a row then come often, and the size never climbed back: 100,000 lines
reached 1,338 to 15,446 in 90 s. Now a request that gets through at a size that has just failed undoes every cut that a quick failure made. And a sender's failures
count afresh whenever another's request has proved the size.

| 100,000 lines, two in three requests failing, on a busy machine | Requests | Time |
|---|--:|--:|
| 503, which never cuts the size (3 runs) | 650 to 700 | 40 to 75 s |
| 502 (2 runs) | 780 | 48 and 57 s |
| 502 (2 more, stopped at 90 s with 92,057 and 99,916 stored) | 780 and 890 | |

At first the size went straight back to 512 KB, and those runs are from then. A model tester showed that this sent a file 12 to 45 times over behind a real limit with frequent
failures. It now goes no further than four times the largest request that has got through. Two more runs then had 70,752 and 91,197 lines stored at 90 s, in requests of full size at the end.

The time is mostly the waits after long runs of failures. Restoring only what the last success's speed would carry was tried first, and did too little, since a small request's time is all latency.

**A fourth fix.** The upload still gave up now and then. Doubling waits fit 26 tries in 30 s, as a balancer that failed every request showed. At 0.67 all of those fail
once in 33,000, and 100,000 lines need about 260 requests to get through, so one upload in 130 failed.

| Option | Verdict |
|---|---|
| More patience | `--timeout` would no longer hold. |
| Shorter waits for everyone | Millions of lone clients would ask a dead server over twice as often. |
| Quick tries that earlier successes earn | The first request has earned none, and alone fails once in 33,000. |
| Waits that grow by a twelfth, for a sender of twelve reports or more | Built. At least 60 tries fit, so even 100,000 requests all get through but for 4 in a million. |

After a 429, a 503, a `Retry-After` or no connection, the waits still double. A balancer with no backend gets about 67 tries in place of 26, and all but the first
ten hold one report.

**Cost.** A limit that appears in the middle of an upload takes five more tries to find. Behind a real limit, each failure by chance [can cost one more try](../http/bulk-forgets-a-size-limit.md).

**Tests.** `bulk_requests_keep_their_size_while_the_leader_is_unavailable`,
`bulk_requests_stay_large_when_every_other_one_fails_whatever_its_size`,
`bulk_requests_shrink_below_a_size_that_has_got_through_if_a_limit_comes_later`,
`bulk_requests_regain_their_size_once_a_small_one_has_failed_and_then_got_through` and `requests_stay_large_when_two_in_three_fail_whatever_their_size`.
The case `bulk-upload-crawls-behind-502s` runs it on real processes.
