# A flush went on giving a date that the Leader had refused

**Found by** a model tester, before 0.9.0.

**How it showed.** A device with a slow clock flushed while its bucket was closed and had no result yet. Over 90 of 100 values left under the refused
date, and at most 24 counted.

**Cause.** One function both queued withheld values again and dropped the date's clearance, and it returned early after any transient
failure. The Leader's "cannot tell yet" was one.

**Fix.** A refusal of a round's date always drops the clearance, and the next value goes alone. While a value that this flush dated awaits
its answer, no more are dated. Whether a flush has stopped is no longer read from the kind of its error.

**Test.** `no_other_value_leaves_under_a_refused_date_while_the_leader_cannot_yet_tell`.
