# An older `set` replaced a later one

**Found by** a model tester, in release 0.8.0.

**How it showed.** One process set light, another dark a second later, and the ping said light.

**Cause.** The last save won, since a value had no time.

**Fix.** Each `set` has its time, which never goes back within a process. A stored time that has yet to come shows a clock that was set back, and loses.

**Test.** `the_value_that_was_set_last_is_sent_whichever_is_saved_last_and_even_if_the_clock_is_set_back`.
