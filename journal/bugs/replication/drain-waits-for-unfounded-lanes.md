# A drain waited for lanes that could never be founded

**Found by** a model tester, checking a record of requests against the promises.

**How it showed.** A new machine died while its triple's lanes were being founded, in a cluster with no spare. `member drain` of it waited for ten minutes.

**Cause.** A triple is dissolved only once it has no group. Only groups that served were moved off it, and one that stalls is scrapped only while its whole triple answers.

**Fix.** From format 5, dissolving a triple scraps its groups that have never served. A shard is ordered again on another triple.

**Cost.** None.

**Test.** `placement::tests::a_triple_is_dissolved_although_its_groups_can_never_be_founded`.
