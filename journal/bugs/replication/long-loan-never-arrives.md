# A long loan of the log never arrived

**Found by** a model tester.

**How it showed.** In some runs, replicas that lacked 6,000 small entries never got them from the full node that had
them.

**Cause.** By reading: a loan was limited only in bytes. Each entry is two parts of a frame, and a frame of over 4,096
parts is refused.

**Fix.** A loan starts with at most 256 entries. The finishers of thin entries are still added beyond that, but
those lie within one of the standby's appends, so the loan still fits.

**Cost.** A long loan takes more calls.

**Tests.** The case `long-loan-never-arrives` makes a loan only in some runs. So
`more_entries_than_fit_in_a_frame_are_borrowed_from_a_full_node`, in `multiraft`'s `hosts`, forces one.

**Two more causes.** The case still failed on a busy machine, where its uploads take over 30 s.

- By then the groups had excused the node that was down. Only a quorum of the others can take it back, and the full one can write nothing. A voter
  that is that full now stops and gives up its mark while the excused one answers, and counts as empty for the recall. It asks the others before it takes part again, which ends
  the recall, as for a disk that turns up. The model was not extended to this.
- By then the full node had also deleted the start of its log, and a loan held only entries. A borrower now fetches the lender's snapshot first.

A first version stopped only a rebooted voter, and until its disk had room. That could have kept it from freeing its own log.
The tests are the case with `--excused`, both `an_excused_voter_is_recalled_for_one_that_…` and
`a_snapshot_is_borrowed_from_a_full_node_that_has_deleted_the_entries`.
