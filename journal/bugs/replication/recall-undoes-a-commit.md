# A recall of excused voters undid commits

Found by a model tester, on release 0.6.0.

**How it showed.** With five copies, one old disk with its marks, one empty disk and one node down, two excused voters
elected the old replica. The hour gave 100 of 150 acknowledged reports.

**Cause.** A replica recalled the excused voters as soon as one voter said that it was empty. They had never heard that
it had since run elsewhere.

**Fix.** It recalls them only after every present voter has answered, and if no log or witness among those goes beyond
its own log. A witness that does sends it into a recovery. The recovery model loses a commit without either half.

**Cost.** With five copies, a recall waits for every present voter.

**Test.** `tests/cases/replication/recall-undoes-a-commit`.
