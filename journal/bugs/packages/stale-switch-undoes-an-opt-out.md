# An old opt-in undid a later opt-out

**Found by** a model tester, in release 0.8.0.

**How it showed.** One process's `set_enabled(true)` failed on a full disk. The user opted out in another, and the first one's next tick turned it on again.
With no fault, an opt-in in a process that had missed an opt-out sent what it had recorded meanwhile.

**Cause.** A wish was stored whatever had happened since, and kept the values while it waited.

**Fix.** The store counts opt-outs, also repeated ones. When a process sees that count move, it drops its values and any opt-in that is older.

**Test.** `an_opt_in_that_has_failed_lapses_at_a_later_opt_out`, and `an_opt_in_holds_but_brings_back_no_values_from_an_opt_out_that_its_process_has_missed`.
