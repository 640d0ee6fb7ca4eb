# A node that had missed a seal cleared an outbox's date

**Found by** a model tester, by reading. No release had it.

**How it showed.** In the simulator, a node that was cut off called a collected bucket open.

**Cause.** A probe was answered from the node's cache of control.

**Fix.** If the bucket can have been sealed, because it has ended or its task has `collect_early`, control is read first.

**Cost.** Such a probe takes up to 0.1 s more, and gets 503 while control is down. The values wait undated. A seal between
the answer and the upload still costs that request's reports, whose refusal the program hears.

**Test.** `a_node_that_has_missed_a_seal_does_not_tell_a_device_to_date_its_values_into_that_bucket`.
