# One failed question cost a round of values

**Found by** a model tester, before 0.9.0.

**How it showed.** A device came back two days after a 503. Its one question whether those reports had counted failed, and 53 of 300 values
were reported as refused.

**Cause.** The question had no retry, and the day for which an answer is awaited began at the bucket's end. The Leader had the same
mistake: it called a closed batch without a result unknowable a day after that end. And a proxy's page passed for "cannot tell".

**Fix.** The question is repeated like a probe. Each value's line holds when it was first asked about in vain, and the day runs from then. The
Leader says 503 for as long as the result is missing. Only its keys, or an answer with a receipt, end the wait sooner.

**Test.** `a_question_that_fails_after_a_long_absence_is_asked_again_in_that_flush_or_the_next`,
`an_answer_is_awaited_for_a_day_from_the_first_question_however_old_the_date_is`.
