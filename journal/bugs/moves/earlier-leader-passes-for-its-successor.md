# An earlier Leader could pass for its successor

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** With its old token and the new Leader's ID, it had a report counted in the new Leader's bucket, whose 200 reports
  then gave no total.
- **Cause.** The Helper believed any name after any of the task's tokens, and its testimony gave each Leader the other's ID.
- **Fix.** A token stands for no Leader that was handed the task later, in jobs and in the status exchange. A Leader is told only its
  own beats, and can have only its own remembered.
- **The same mistake.** After a Helper's recovery, it could close its successor's buckets by calling them released. Those are now left out.
- **Left.** A later or rotated token still serves an earlier Leader that names itself, since an operator may give both one token. That
  rests on the name, which the Helper no longer shows.
- **Test.** `an_earlier_leaders_token_stands_for_no_later_leader_that_it_names`,
  `each_of_a_task_s_leaders_hears_only_of_its_own_beats`.
