# When a retired HPKE key closes
**The problem.** 0.1.0 rotated the key every 30 days and closed the old one two days later, on the assumption that clients fetch
keys daily. Firefox has both keys in its preferences and never fetches or retries, so from day 32 every upload would be refused. On
the Helper the key would be deleted 91 days after that, and acknowledged reports rejected.

The options differ in safety and not in speed, so only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Close a key once it has been idle for some days | Old keys go by themselves | A measurement that is switched off for a season, or a key that is shipped before it is used, loses every report when it resumes |
| Never rotate by default | Simplest | One key for everything, for good. A key that an operator rotates by hand still needs a rule. |
| Close only by command | No report is ever lost to a timer | Monthly rotation reaches the limit of 200 keys in 16 years, and daily rotation in 200 days, for good |
| By command, or when over 100 keys are retired and this one has been idle for 400 days | Both of the above | A key that sleeps for over 400 days in a cluster with that many keys is closed |

**Chosen:** the last. With the default schedule, nothing closes by itself for the first eight years. A daily schedule pauses from day 200
until the first keys are deleted, at about day 500, and then goes on. The limit cannot simply be raised, since a key's ID is one byte.

**What it costs in forward secrecy.** All of it, unless the operator acts. In 0.1.0 a key was gone 93 days after it retired, so
someone who had recorded reports and later took a node got this operator's shares from the last four months. Now they get every share
since the oldest key that nobody closed. They still need the other operator's key to read a measurement, and TLS has to have been
ended or broken for the recording. With pinned clients the old bound was never available: the choice was between a key that lives on
and no reports. `key list` shows which keys are idle, and closing one restores the bound for it, 99 days later.

**Seeing use.** The keyring sets a flag when a key decrypts, which is one relaxed load for each report, and a node tells control at most once
an hour for each key. Counting only reports that pass their proof would have meant a hook in each role's job code, and gains nothing:
anyone can make a valid report.

**Deleting.** The first rule kept a closed key until its last bucket had expired. That is too short once a job spans buckets: the report can
join a job for `max_report_age` and a day, and the job lives as long as its newest bucket. So those spans are added. The Helper cannot see
the Leader's backlog, and the Leader cannot see the Helper's keys close. So on the Helper a closed key goes on decrypting, and each use
puts off its deletion. A thief could keep a stolen key alive that way, which is why `--force` turns it off.

**A clash of IDs on import.** A new cluster's first key has ID 1, and so may another server's. Trying both keys under one ID was rejected.
A report for the foreign key may already sit in an open job, where it failed to decrypt. After the import it would decrypt, the
job would be resent with other bytes, and the Helper would call its other reports replays. So a key is replaced only while the cluster has no task.
