# One damaged reply became a result that never decrypts

Found by a model tester, working on jobs. A proxy flipped one bit in the reply that held the Helper's share. The hour
was then `collected`, and no collector could read it.

**Cause.** The Leader cannot decrypt the share, and stored the first well-formed reply for good.

**Fix.** A share from a Helper that vouches is stored only with a right receipt, or as the answer to an inquiry, which has
its MAC in its body (`leader/collection/batch_driver.rs`). Any other Helper is asked until the Leader has had the same
bytes twice (`answers.rs`). One that encrypts afresh gives three copies with nothing in common, and the third is taken.
One that works, but refuses the second request for 10 s or fails it for ten minutes, has its first copy taken. An inquiry is tried
before any such copy is stored, in case the Helper vouches after all.

**Holes in the first fix.** It used the rules for other software with every Helper. So a proxy that stripped receipts got a
damaged share stored by damaging two copies alike, or by damaging one and then refusing for 10 s. Both were reproduced in the
simulator.

**Not taken.** Fetching the share again for each new collection job would cover every Helper, but a result's bytes would
then change, and a sound share could be replaced by a damaged one.

**The timers.** An outage of ten minutes, or a proxy that refused everything for 10 s, still got a damaged first copy stored. Waiting costs nothing there, so
the first copy is now taken only if the Helper answers a test job, as other software does, and then still gives no second. 0.4.0 always repeats its
share, so it is always waited for. `no_outage_and_no_refusal_of_everything_settles_another_helpers_share` pins it.

**What remains, and why.** Only the collector's key could show that two equal copies, a fresh encryption or a Helper's only copy is damaged. An operator
has no more to go by than the Leader. Waiting for a copy that never comes would lose every such batch, where taking it loses only a damaged one.

**Cost.** With a Helper that does not vouch, two more requests for each batch, or three if it encrypts afresh.

**Test.** The simulator's `shares` module. `a_damaged_share_that_other_software_gives_only_once_can_be_mended` is expected
to fail.
