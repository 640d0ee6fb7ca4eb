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

**Still open.** In one of three runs of CI, the hour gave no result after 62 loans, until the full disk had room. The cause is not known, and the case is marked as one that may fail.
