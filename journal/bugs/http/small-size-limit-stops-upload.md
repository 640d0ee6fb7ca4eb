# `upload` did not get past a proxy's limit below 512 KB

**Found by** a model, from reading the code while fixing [uploads on a slow uplink](../partners/upload-on-a-slow-uplink.md).

**How it showed.** Behind nginx with `client_max_body_size 50k`, no report was accepted.

**Cause and fix.** They are those of [the slowest uplinks](../upload/upload-below-150-kbit.md). A Leader's own 413 also makes the
request smaller, and is final only for a single report.

**Cost.** About one request in seven is refused, as the size grows back to the limit.

**Tests.** The case `small-size-limit`, and `bulk_requests_shrink_until_they_pass_a_limit_on_their_size`.
