# Two tasks shared their files and credential

Found by a model tester, working on tasks.

**How it showed.** `load<1s` took the offer, public file and collector's credential of `load>1s`.

**Cause.** Both names give one file name, which was checked only within one task file.

**Fix.** `task propose` and `task import` refuse a task whose files in that folder are those of another of the cluster's.

**Cost.** The second task needs its own `--out`.

**Test.** `a_proposal_makes_no_private_key_for_a_distant_helper_and_takes_no_other_task_s_files`.
