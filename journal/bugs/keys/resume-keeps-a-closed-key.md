# A resumed upload never fetched the new key

**Found by** a model tester, working on [the mark for a report that may have been taken](../http/proxy-s-retry-looks-like-a-refusal.md), which caused it.

**How it showed.** An upload was killed after 100 of its 300 lines, and the Leader's key was closed. Each resume ended with every line `unknown`, and sent nothing.

**Cause.** The mark turned the refusal for an outdated key into an unknown outcome, so the client neither fetched the keys nor made the reports again.

**Fix.** The mark now counts as a proxy that may have repeated the request does. An outdated key then stands, and the report is made again under the same ID.

**Cost.** None.

**Test.** `upload::so_is_one_that_the_leader_may_have_taken_before_its_key_was_closed` in `client`'s `api`.
