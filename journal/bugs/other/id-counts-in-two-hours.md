# One ID counted in two hours

**Found by** a model tester, in an earlier round. It is fixed within a limit.

**How it showed.** A client sealed the same shares twice, under one ID and two times. If the first hour was collected before the second
copy made its claim, both counted. That could happen even when both were acknowledged while both hours were open.

**Cause.** [IDs left with their batch](../../decisions/ids-leave.md).

**Fix.** From format 5 on, a shard keeps a collected cohort until its expiry, as 0.2.0 did, within a limit. Every cohort stays for an hour.
After that it stays until the shard holds 4 million IDs that were collected later, which with 16 shards is 67 million: all eight days at up to 97
reports a second, and six hours at 3,000. The limit is a constant, since every replica must forget alike.

**Faults in the fix.** At first the limit fell short of its description in three ways. A cohort counted as at least 1,024 IDs, so 4,096 tiny ones
filled it. One from before format 5 counted as 4 million. And a cohort's own IDs counted against it. Now only IDs that are really there, and were
collected later, count. The simulator's test had also lost its check that every ID finally leaves, and has it again.

**What remains.** Past the limit, a copy under another time counts again. No bounded memory avoids that. To refuse each of N earlier IDs
and no new one, a shard needs about the N IDs themselves, and to find a new one absent without reading the disk it needs a filter of about
2 bytes for each. At Larkspur's load that is 18 GB on each of three nodes. The client that can do this can also send a new ID, which counts
just the same. Nobody else can, since both ciphertexts are bound to the time.

| Also weighed | Why not |
|---|---|
| Keeping collected IDs on disk with no filter | A read of each file for every new report |
| A smaller filter with no file behind it | It would reject valid reports |
| Keeping a cohort until every report that was waiting at its collection has claimed | Exact for the race, but one paused task or held report would keep all IDs for days |

**Cost.** By calculation, one more hour or bucket of IDs, and up to 10 MB of memory and 120 MB of disk for each replica of a shard. Each cohort
that is kept also takes 24 bytes of its state, which is 5 MB for 1,000 hourly tasks.

**Tests.** `ids::both_operators_keep_a_collected_batchs_ids_and_none_counts_again_under_any_time` in the simulator,
`cohorts::from_format_5_on_a_collected_batchs_ids_stay_until_they_expire`, and `retention`'s own for the limit.
`cohorts::an_id_counts_once_however_many_are_collected_after_it` is expected to fail.
