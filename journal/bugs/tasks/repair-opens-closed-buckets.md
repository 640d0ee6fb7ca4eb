# A Helper's repair opened closed buckets

**Found by.** A model that read the repair's code after 0.8.0. It was shown only on control's state machine.

**How it showed.** A Helper's task that counted as unused had buckets closed by `--expire-earlier`, by a loss, or by a release that its
Leader had recalled to it. A repair of its ages or its time precision opened them again.

**Cause.** Such a repair gave the task a new record of closed buckets, in which only age had closed any.

**Fix.** From format 9 on, only the buckets that had merely grown too old open again. A task that has a release takes no such repair.

**Test.** `a_repair_opens_only_the_buckets_that_had_grown_too_old`, and
`a_helper_that_has_recalled_a_release_makes_no_repair_that_would_forget_it`.
