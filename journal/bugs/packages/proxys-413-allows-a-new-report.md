# A proxy's 413 allowed a new report

**Found by** a model reviewer, by reading the manual of 0.8.0.

**How it showed.** An upload that a proxy answered with 413 had the outcome `retry`, after which the manual allows a new report.

**Cause.** The client held that a refusal of the size comes before a request is passed on. But a proxy may pass it to one server, lose the
reply, and try a second, behind a smaller limit. The new report would then count too, as [after a 429](delivered-429-counts-twice.md).

**Fix.** The exception is gone: a proxy's 413 is `unknown`, unless the body never left. The cost is that such an upload needs its ticket to be run again.

**Test.** `a_proxy_s_page_does_not_show_that_a_report_was_not_stored`.
