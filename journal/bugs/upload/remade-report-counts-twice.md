# Behind nginx, a report that was made again counted twice

**Found by** a model tester, working on the client library.

**How it showed.** A node stored a DAP-09 upload, and its reply was lost. The key was closed, nginx tried the next node, and passed on `outdatedConfig`. The
library made the report again under a new ID. Both counted, and the call returned `Ok`.

**Cause.** The client lets that refusal stand behind a relay or a proxy, because the report is made again under the same ID. It kept the ID only for a relay.

**Fix.** It keeps the ID, and doubts a second failure, once any refusal has come through a proxy that may repeat requests. Without one the ID is still new,
so that the Leader cannot link the two.

**Cost.** Behind such a proxy, a second refusal is `unknown`. A program that calls `send` itself must keep the ID, as its documentation now says.

**Test.** `upload::behind_a_proxy_that_may_repeat_it_a_report_is_made_again_under_the_same_id` in `client`'s `api`.
