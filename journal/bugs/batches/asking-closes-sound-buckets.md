# Asking Janus for a batch that did not match lost its sound buckets too

**Found by** a model tester, with a real Janus 0.7.135.

**How it showed.** After a Leader's move, a follower joined the empty buckets from before the start to the first full one. Janus still held reports of those,
and answered `batchMismatch`. The full bucket alone then got `batchOverlap`, for good. One crafted report cost the other hours of its interval alike.

**Cause.** The Leader relied on R13: a failed check changes nothing. Janus closes the interval before it compares.

**Fix** (`withhold_if_risky`, in `leader/collection/batch_driver.rs`). The Leader refuses such an interval itself, if a test shows other software. It knows its
own start, and control now records the last 1,024 buckets in which the Helper gave an impossible answer. A single bucket is still asked for, since that risks no other.
Asking only for the part after the start would not do: the share is encrypted for the collector's interval.

**Cost.** With other software, an interval that reaches back before the start now always fails, though it might have matched. Format 5 has one more command.

**Tests.** In the simulator's `edges`: `other_software_is_not_asked_for_an_interval_that_reaches_back_before_the_start` and
`nor_for_one_with_a_bucket_in_which_it_has_counted_what_the_leader_rejects`.
