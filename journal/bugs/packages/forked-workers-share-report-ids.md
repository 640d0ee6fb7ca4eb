# Forked workers drew the same report IDs

**Found by** a model tester, on 0.6.0. Python workers that were forked after a `record` gave their values equal IDs. With four, 26
of 101 confirmed values counted, and none was refused.

**Cause.** IDs came from the thread's generator, which a fork copies. So did the IDs of collection jobs, and collectors' tokens.

**Fix.** The client and transport crates take all randomness from the system, in `transport::random`, and no longer depend on
`rand` by that name.

**Cost.** One system call for each ID.

**Test.** `tests/cases/packages/forked-workers-share-report-ids`, and `a_forked_process_shares_no_mask_key_id_or_token_with_its_parent`.
