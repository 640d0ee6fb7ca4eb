# Some refused uploads were in no metric or alarm

Found by a model tester, working on clients. Two uploads in five had the wrong content type, and `reports_refused_total`
stayed at zero. Uploads for a task that the Leader did not have showed nowhere at all.

**Cause.** The total was raised only for reports that had been decoded, and every other count needed a known task.

**Fix.** A request that is refused unread counts as one refused report. One for an unknown task counts as
`wrong_protocol`, and raises `uploads_refused` while such uploads are over half of all that a node gets.

**Cost.** A stranger can raise that alarm on a quiet cluster, for as long as it keeps sending and a minute more at most.

**Test.** `losses::uploads_for_an_unknown_task_are_counted_and_raise_an_alarm_while_they_last` and
`an_upload_that_is_refused_unread_counts_once_by_its_status` in the simulator.
