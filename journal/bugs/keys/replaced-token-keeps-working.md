# A replaced token outlived its overlap

Found by a model tester, working on tasks. After an outage an old admin token changed the cluster for minutes past its
overlap. Another tester saw that it never lapsed while control's lead kept changing.

**Cause.** Only control knew when a token lapsed, and deleted it as the watermark moved. That goes by proven time, which
lags after a stop.

**Fix.** From format 5 the ends are part of the metadata, and a node checks one when the token is shown
(`core/tokens.rs`). A token that has lapsed by every time that may be right gets 401, and one that has lapsed only by
the latest gets 503. Invitations are cut to the same end. A rotation no longer deletes other bearers' tokens by its own
time, which may have stepped.

**Cost.** An old token gets 503 while the time is in doubt, even if its overlap turns out not to be over.

**Test.** `tokens::a_token_whose_overlap_ended_in_an_outage_does_not_work_afterwards` and
`a_rotation_during_a_step_of_the_clocks_ends_no_other_overlap` in the simulator.
