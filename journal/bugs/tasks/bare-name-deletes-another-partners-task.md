# A bare name deleted another partner's task

**Found by** a model tester, on release 0.8.0.

**How it showed.** A Helper held `a/daily::country=DE`, `a/daily::country=other` and `b/daily`. `task delete daily --drop-reports` exited with 0,
and deleted b's task with its ten counted reports.

**Cause.** Two rules read a word. One took every slice that it covered. The other dropped all of those as soon as one task had the very name,
and the first fell back on it when it saw several owners. Some commands then sent the word itself, which the node read a third time.

**Fix.** [One resolver](../../decisions/one-word-one-owner.md), and commands send only IDs. A task that is only named like a slice of a
task without slices now counts as another owner too, so `task delete load` no longer takes `load::os=linux` along.

**Tests.** The case `bare-name-deletes-another-partners-task`, and the property test
`a_word_selects_all_that_it_covers_of_one_partners_task_or_is_refused`.
