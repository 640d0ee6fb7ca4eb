# A power cut in a move waited for an unrelated spare

**Found by** a model tester, on release 0.6.0.

**How it showed.** The power failed while control moved a vote, and a spare that had never held anything did not come back. Control stayed
down with all its voters running.

**Cause.** The directory said only that the group was not settled. So its voters could have been anywhere, and every member had to answer.

**Fix.** From format 7, control records every node that a moving group has been placed on since it was last settled. If those include the
voters that a recovery knows of, only they must answer. Asking just the wanted nodes would not do, since a move can be redirected after its
first newcomer has become a voter. The model has the rule, and loses a commit if the newcomer is not asked.

**Cost.** One more field in the metadata and the directory. A move that began before format 7 still waits for every member.

**Test.** The case `power-cut-in-a-move-needs-recover`.
