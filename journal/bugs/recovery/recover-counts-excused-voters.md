# `recover` refused groups that were down for good

**Found by** a model tester.

**How it showed.** It said "is not down" of a group that had one voter in service and one excused.

**Cause.** The survey counted every voter that answered and was not recovering. An absent voter is part of no commit
until a quorum of the others has taken it back.

**Fix.** Only voters that the furthest log calls present are in service. The check before a member's removal had the
same mistake, and shares the rule.

**Cost.** None.

**Test.** `recover-counts-excused-voters`.
