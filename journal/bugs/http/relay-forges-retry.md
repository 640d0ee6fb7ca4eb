# A relay could make a counted report look unsent

Found by a model tester, working on the clients.

**How it showed.** The relay passed an upload on, answered that the gateway's key was closed, and then refused connections.
The outcome was `retry`, which allows a new report.

**Cause.** The second try, under a fresh key, hid the first from the record of tries.

**Fix.** Once a relay has had a report, a failure of the next try is `unknown`. So is every refusal that a relay gives in its
own name.

**Cost.** None.

**Test.** `a_relay_that_has_had_a_report_cannot_forge_a_word_that_it_was_not_stored`.
