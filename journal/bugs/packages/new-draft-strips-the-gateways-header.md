# A new draft stripped the app's header from a Recorder's last ping

**Found by** a model tester, in 0.8.0.

**How it showed.** Version 2 of a ping changed `dap` from 18 to 21, behind the same gateway. Version 1's last period went without the gateway's
header, was refused each time, and held up version 2.

**Cause.** The header is for the app's present Leader alone, and that was tested on whole URLs. The draft is in the path.

**Fix.** Their scheme, host and port are compared. Whoever ends TLS there sees the header for any path.

**Test.** `a_header_goes_with_an_earlier_versions_ping_though_the_leaders_path_names_another_draft`.
