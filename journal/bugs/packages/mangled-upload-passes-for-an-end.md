# A proxy that dropped a header passed for the task's end

**Found by** a model tester, before 0.9.0.

**How it showed.** While a proxy dropped the `Content-Type` of uploads, each flush lost over 50 values.

**Cause.** Any final refusal of the lone first value, followed by a good probe, was read as the task's end. And the Leader's 415 was final,
though it says nothing of the value.

**Fix.** Only a refusal of the date can mean the end. A 415 keeps the value, like a 413.

**Test.** `a_refusal_that_is_not_of_the_date_passes_for_no_end_and_one_of_the_media_type_costs_no_value`.
