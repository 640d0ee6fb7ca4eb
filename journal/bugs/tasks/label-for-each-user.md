# A label for each user showed each user's answer (partly open)

**Found by** a model that read release 0.7.0.

**How it showed.** A Leader wrote a task with a `by` label for each of 100 users, and a `min_batch_size` of 100. The Helper's default
policy took it, and a result has each group's totals.

**Cause.** The floor was held against the whole batch, though the task itself tells the Helper into how many groups it is split.

**Fix.** The Helper demands its floor times the number of groups. That is one rule of the policy, so it holds for an offer, an import, a
repair, a launch, and a named partner's task. A taskprov header names no groups. Control applies a launch in its log, so
that and a partner's own floor have the rule from format 8. Tasks that the Helper holds go on.

**A hole in the first design.** It exempted any task with noise. But a Leader may ask for an epsilon of 1,000, which changes no total.
So noise exempts a task only up to an epsilon of 1. The second design took the policy's `--max-epsilon` instead, where one was set. Then
an option that reads as a tightening lifted the floor.

**What remains, and why.** The rule bounds only the groups' average size. Labels are encrypted, so no operator can count a group without
learning what the task hides, and a device that is alone in its group still shows its value. Nor can a Helper tell a bare histogram from
one whose clients use an entry for each user. The same goes for `mean` with a label for each user, where each sends 0 under the
others (`tests/cases/collect/mean-with-a-label-for-each-user`, which is expected to fail). Its task is the same as that of a hundred honest
means. Only noise ends all three. Labels that are sent in the clear would let the Helper count each group, and were
not built.

**Cost.** A new task with six groups needs a `min_batch_size` of 600, or a lower floor.

**Test.** `tests/cases/tasks/label-for-each-user-shows-each-answer`. Release 0.7.0 takes all 15 of the tasks that it must refuse.
