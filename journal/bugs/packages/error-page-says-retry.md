# A proxy's error page made a stored upload look untaken

**Found by** a model tester of clients.

**How it showed.** nginx passed an upload on, timed out, and answered with its `error_page`: 404 if that file is missing, or 302 if it is a
URL. The Leader stored the report. `upload` said `retry`, the manual allowed a new report, and the measurement counted twice.

**Cause.** A 3xx or 4xx that was not DAP's became `Retry`, which claims that nothing was stored. That had been chosen so that no report is
dropped for a filter's page, with no thought for a proxy that answers after it has passed the request on.

**Fix.** `Failure::of_upload` makes such a reply `Unknown`, for `Client` and for `read_reply`. A 408, 413 or 429 stays `Retry`: these are given before a
request is passed on. Uploads through a relay and collections already took no proxy's word.

**Cost.** Behind a filter's page, reports end as `unknown` although none was stored, and a later refusal stays `unknown`.

**Two tests changed.** The stand-ins of `a_browser_tries_once_and_takes_only_200_for_success` and `refused_and_unknown_uploads_stay_out_of_the_totals`
refused with an empty 400. They now send DAP's problem, and the assertions are the same.

**Test.** `a_proxy_s_page_does_not_show_that_a_report_was_not_stored`.
