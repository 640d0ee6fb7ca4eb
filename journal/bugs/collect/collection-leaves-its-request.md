# A collection that gave up left its request

Found by a model tester, working on the clients, and another following up leads.

**How it showed.** After a proxy's 404, a 401, or the end of `Collector::collect`'s patience, the request stood and closed
its interval later, with no warning. Under DAP-18, Ctrl-C made a request that had never arrived, in order to learn its name.

**Cause.** Any 404 made the client forget the job. The command took every final error to mean that nothing stood. The
library's call hid its job from its caller.

**Fix.** A job records whether it may stand, and only DAP's own word clears that. After another's 404 it is made again under
the same ID. Every ending withdraws it, for 5 s, with the credential read again if need be, or else warns.
`Collector::collect` does so too, also when it is dropped. A withdrawal never makes a request: a splitsum Leader's name for a
job follows from its interval. The last wait is also cut to the time left, so that `--timeout 660s` no longer ends at 617 s.

**What did not work.** At first no bare 404 confirmed a withdrawal, but Janus gives one for a job that it lacks. It now does,
unless the Leader is known to be splitsum. So before another Leader, a proxy's empty 404 to the DELETE itself is believed.

**Cost.** Giving up can take 5 s longer. A foreign DAP-18 Leader's job whose reply never came cannot be withdrawn, and gets
the warning.

**Test.** `a_proxy_s_404_or_page_neither_loses_a_job_nor_withdraws_it`,
`dap18_withdraws_a_job_whose_reply_never_came_without_making_it`,
`a_collection_that_runs_out_of_patience_or_is_dropped_withdraws_its_request` and
`a_collect_withdraws_its_request_without_its_standard_error_and_after_a_new_token`.
