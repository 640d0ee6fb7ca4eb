# Ordinary proxies were charged until the port was full

**Found by** a model tester, who tried to break [the fix for uncharged memory](../disks/http2-memory-was-not-charged.md). 400
haproxy connections were charged 338 MB while the node held 96 MB, and new clients got no reply. No release had this.

**Cause.** That fix charged 32 KB for each pseudo-header that `h2`'s table might hold. I had assumed that a proxy indexes two
or three. haproxy indexes the path afresh with every request.

**Fix.** The table is now kept outside `h2`, which gets blocks that use none, so no buffer is kept alive and that charge is
gone. Following evictions would have made the charge smaller, and left a stranger able to hold megabytes.

**Cost.** Each block of headers is copied, `h2` decodes a field each time that it is named, and frames are copied once more.

**Tests.** `a_proxy_that_indexes_every_path_costs_no_more_than_another` and
`headers_arrive_as_a_client_sent_them_however_its_table_turns_over`, in
`crates/server/src/http/connection/tests/http2_limits.rs`. The first was not run on the faulty code; the tester's two scripts
were, and pass now.
