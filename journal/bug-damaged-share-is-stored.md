# One damaged reply became a result that never decrypts

Found by a model tester, working on jobs. A proxy flipped one bit in the reply that held the Helper's share. The hour
was then `collected`, and no collector could read it.

**Cause.** The Leader cannot decrypt the share, and stored the first well-formed reply for good.

**Fix.** The Leader asks until it has had the same bytes twice (`leader/collection/answers.rs`). A splitsum Helper of
any release repeats its stored bytes. A Helper that encrypts afresh gives three copies with nothing in common, and the
third is taken. One that refuses the second request for 10 s has its first copy taken.

**Not taken.** Fetching the share again for each new collection job would cover every Helper, but a result's bytes would
then change, and a sound share could be replaced by a damaged one.

**Cost.** One more request for each batch, or two with a Helper that encrypts afresh. With such a Helper, damage to the
third copy still goes unseen.

**Test.** `shares::a_share_that_is_damaged_on_its_way_is_not_stored` in the simulator.
