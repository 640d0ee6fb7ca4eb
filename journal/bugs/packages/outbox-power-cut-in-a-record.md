# A power cut during `record` deleted the value before it

**Found by** a model tester, on 0.6.0. The file had its new length, and zeros after the last confirmed line.

**Cause.** A line had no end, so the zeros became part of it.

**Fix.** The reader takes each whole object, whatever is around it. That also saves such values in queues of 0.6.0.

**Cost.** None.

**Test.** `tests/cases/packages/outbox-power-cut-in-a-record`. Also `a_queue_of_release_0_6_0_opens_whole_even_with_zeros_after_it`.
