# A full disk kept a group from excusing a silent voter

**Found** by a model, among the limits of release 0.6.0. With one node down and another's disk full, the third could not reboot: it waited for the first.

**Cause.** A leader excuses a voter only if a quorum of the others is fit, since those must commit that, and later take it back. A heartbeat's answer did not tell a full
disk from a failed one. Beside a failed one the leader would shun the third voter and never commit that, so the group would stay down after the third's return.

**Fix.** A node now says whether its disk is only full, and so still takes small entries. Such a voter counts. If it later takes no entry at all, it makes way, and the excused one is recalled.

**A wrong first version** counted it even if it lacked entries with bodies, which it may refuse. That is the same dead end. So it must have the leader's whole log, and no entry with a body is
admitted meanwhile, as no quorum has room.

**What remains.** A full voter that is behind still prevents an excuse. But that group commits nothing without the third voter anyway.

**Tests.** `a_voter_can_reboot_beside_a_full_one_while_the_third_is_down`, and `no_voter_is_excused_beside_a_full_one_that_refuses_the_end_of_the_log`.
