# A partner under a tight quota kept two spans of the log

Found by a model tester, on real processes. It came with [the cursors](../../decisions/one-cursor-for-each-partner.md), and was never released.

**How it showed.** On disks of 1 GB, 11.7 MB of one partner's backlog kept 727 MB of log. Another partner's uploads then got 503 until that had drained.

**Cause.** Nothing was moved while the oldest report's partner answered, and under two spans were finished. A partner at its quota answers, and takes next to nothing.

**Fix.** That holds only while its cursor ships its part of a third of the memory for jobs in ten seconds. Otherwise its reports move as any others do.

**Test.** `the_reports_of_a_partner_that_answers_but_takes_next_to_nothing_are_moved_out_of_the_way`. The tester's script then kept under 345 MB, and got no 503.
