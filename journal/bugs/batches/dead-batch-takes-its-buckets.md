# A sealed batch that could not be released took its sound buckets with it

Found by a model tester, working on jobs. A batch reached back 90 days, its oldest bucket expired, and its newest
reports could then be collected in no interval. Testers working on tasks and on clients got there through `task start
--expire-earlier`, and through a foreign Helper's larger minimum or shorter expiry.

**Cause.** Overlap was judged by sealed buckets, so a seal fixed a batch's edges for good, although only a result needs
that.

**Fix.** From format 5, overlap is judged by batches (`state/src/control/overlap.rs`). One that the Helper refuses
blocks no other interval, but is still driven on, and the first of two to get a result dissolves the other. The Helper
releases only one of them, so even a false refusal cannot make the operators choose differently. A batch whose first
bucket expires is dissolved. Control records that the Helper is about to be asked, and from then on the batch's buckets
expire only with its last, and no start may cut it. The raise frees the buckets of batches that died under 0.4.0.

**Not taken.** Having the Helper record that it will never release a batch would work only with a new splitsum Helper. A
margin before the Leader's own expiry would miss every cause at the Helper.

**Cost.** One more entry in control for each batch. While the Helper gives no answer, a batch's early buckets outlive
`expire_after` by up to the batch's length. The buckets of a refused batch stay closed to uploads.

**Test.** The simulator's `edges` module.
