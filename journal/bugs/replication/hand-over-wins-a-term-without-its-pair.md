# A term was won without the two voters that it names

**Found** by a model, as a tester of release 0.8.0. With one node down, a lane was handed over while the voter's syncs took 150 ms. The winner's machine was then
put back from a snapshot, and won the same term with the other voter. The hour gave 110 of 160, unmarked, and nothing halted.

**Cause.** A vote is withheld from Raft while the votes make a majority without [the term's pair](../../decisions/one-term-one-history.md). Votes and pre-votes were
kept in one map, and asking a voter again erased its entry. The next pre-vote may begin while the election still runs. The votes then no longer looked like a
majority, so the withheld one was passed on, to a candidate that still stood.

**Fix.** Votes are kept apart from pre-votes, and are never erased. So the map has every vote that Raft has counted for its candidate.

**Test.** `the_next_pre_vote_lets_no_candidate_win_without_its_terms_pair`, with three voters and with five.
