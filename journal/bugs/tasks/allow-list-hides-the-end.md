# A proxy that hid a test's headers hid the Helper's end

**Found by** a model tester, working on the path between the operators.

**How it showed.** Behind a proxy that passed only some `splitsum-*` headers, the Leader acknowledged 1,000 uploads
after the Helper's end, and all were rejected.

**Cause.** The end travelled only in headers of the reply to a test job, which had no receipt.

**Fix.** That reply has a receipt, which covers those headers. Unless it is right, the Leader makes an inquiry, whose answer
holds the span and the parameters in its body. Of the parameters it heeds only a difference that would cost
every report, so a lesser one is handled as with other software. While the digest of spans is hidden too, the Leader makes
that inquiry every three seconds, in place of a test job. A Helper of 0.4.0 still needs the headers.

**Cost.** Behind such a proxy, one small request for each task every three seconds.

**Test.** The case `allow-list-hides-the-end`. In the simulator,
`the_helpers_end_is_heard_through_a_proxy_that_strips_any_or_all_of_its_headers` and
`a_difference_that_would_cost_every_report_pauses_the_task_though_a_proxy_strips_all_headers`.
