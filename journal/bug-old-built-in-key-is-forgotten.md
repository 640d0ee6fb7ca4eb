# The Leader forgot a key that clients had built in

**Found by** a model tester, on release 0.6.0.

**How it showed.** After eight rotations with X-Wing, the Helper was restored from a backup that lacked an early key. The
waiting reports for that key were rejected, and did not wait for the right backup.

**Cause.** The Leader remembered 16 of its Helper's keys. A report for any other looks like junk, whose rejection must be
final.

**Fix.** It remembers 208 held keys, which is more than a cluster can have, and 48 lost ones. A Helper of 0.6.0 reads only 16
names of an inquiry, so the latest come first. A task that moves to another partner takes them all along from format 7 on.

**What was turned down.** Making every unknown key wait would let a stranger's junk hold up a bucket.

**Cost.** An inquiry grows by nine bytes for each key. A restore that loses over 48 keys, which is two years' worth, still
costs the reports for the oldest.

**Test.** `old-built-in-key-is-forgotten`, and `a_lost_key_is_remembered_through_any_number_of_rotations`.
