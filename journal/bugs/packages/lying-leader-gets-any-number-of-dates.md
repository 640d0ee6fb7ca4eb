# A Leader that lied got a value under any number of dates

**Found by** a model reviewer, before 0.9.0.

**How it showed.** A stand-in refused each date and said that the report had not counted. It got the value again under a new date in every flush.

**Cause.** The Leader's word made the value undated, as if it had never been sent.

**Fix.** [One new date](../../decisions/one-new-date.md) replaces the old one, and is then final.

**Test.** `a_leader_that_lies_gets_a_value_under_two_dates_at_most_and_under_one_id`,
`the_leaders_word_gets_an_item_one_new_date_that_leaves_and_only_in_place_of_the_date_it_is_about`.
