# One crafted report costs a batch at a foreign Helper

**Found by** a model tester of an earlier round.

**How it showed.** A report with false joint randomness passes every check that the drafts give a Helper, and fails the
Leader's last. The counts then differ, and the batch is withheld.

**Cause.** The false statement is about the Helper's share, which the Leader cannot read.

**Fix.** There is none at a Leader. It cannot tell such a report beforehand, because a Helper reveals its part of the
joint randomness only by accepting the report, and so counting it. It cannot undo that, because DAP has no request that
takes a report out of a sum, and the Helper's output share is secret. It could count the report too, but a client could
then choose the weights of its own proof, and soundness would fall to about 2^64 work. The loss can only be confined to
the report's bucket, by collecting the other buckets in other intervals. So the Leader
[asks for no wider interval](asking-closes-sound-buckets.md) with that bucket. Waiting for an operator would change none of this.

**Cost.** None.

**Test.** `a_crafted_report_spares_its_bucket_at_other_software`, in the simulator. It is expected to fail.
