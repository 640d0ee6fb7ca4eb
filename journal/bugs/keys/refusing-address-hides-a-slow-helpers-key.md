# A refusing address hid a slow Helper's new key

**Found by** a model, in 14 of the first 300 seeds of the simulator's story of a lost key. It has not been tried on real
processes.

**How it showed.** Other software was slow over its jobs, and one of its three addresses answered 502. It made a key, and lost it
five minutes later. The Leader had never recorded that key, so the acknowledged reports for it were rejected.

**Cause.** Under DAP-09 a review fetches the task's keys from one address, and took any reply without keys for a Helper that gives
none. Timeouts count against the slow addresses, so the refusing one was picked. With 404, two seeds of 300 showed a twin under
DAP-18, where the review goes by the last poll.

**Fix.** If a review gets no keys, it asks the other addresses. It also fetches them itself if the poll had none, and the Helper
has given some before.

**Wrong guess.** That the job had overtaken the record of the loss.

**Cost.** While a Helper gives no keys, each review makes up to one more request to each address.

**Tests.** `no_acknowledged_report_is_rejected_for_a_key_that_other_software_has_lost`, whose seeds 16 and 24 failed, and
`nor_is_one_if_its_dead_address_answers_404`, with seeds 290 and 294.
