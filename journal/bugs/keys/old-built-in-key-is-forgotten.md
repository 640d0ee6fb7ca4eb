# The Leader forgot a key that clients had built in

**Found by** a model tester, on release 0.6.0.

**How it showed.** After eight rotations with X-Wing, the Helper was restored from a backup that lacked an early key. The
waiting reports for that key were rejected, and did not wait for the right backup.

**Cause.** The Leader remembered 16 of its Helper's keys. A report for any other looks like junk, whose rejection must be
final.

**Fix.** It remembers 208 held keys, which is more than a cluster can have, and 48 lost ones. A Helper of 0.6.0 reads only 16
names of an inquiry, so the latest come first. A task that moves to another partner takes them all along from format 7 on.

**What was turned down.** Making every unknown key wait would let a stranger's junk hold up a bucket.

**Cost.** An inquiry grows by nine bytes for each key.

**A second fix.** A restore that lost over 48 keys still cost the reports for the oldest. Lost keys now also get the room that
held ones leave, so all 200 of a cluster are remembered. Once 208 are known, each new key pushes the oldest lost one out. That
cannot be avoided: a report names its key by one byte, and the Helper needs IDs that are not refused.
(`every_key_of_a_full_cluster_is_remembered_when_it_is_lost_and_ids_stay_free_for_new_ones`)

**Test.** `old-built-in-key-is-forgotten`, and `a_lost_key_is_remembered_through_any_number_of_rotations`.
