# A rotation left the leaked token on other slices, versions and tasks

**Found by** three model testers, on release 0.8.0.

**How it showed.** `key rotate-collector daily --collector-key new.pub.json --overlap 0s` said that older tokens had stopped working. It had changed
version 1 alone, and the leaked token fetched version 2's batch. With slices it refused the name, and then changed the one slice that it had suggested.

**Cause.** The command took a single task, while a collector's token serves all of an agreement's tasks.

**Fix.** It rotates all that the word means. If other tasks take the old token, it changes nothing until it is told `--everywhere` or `--only`.

**A hole in the first design.** It compared each task's newest token. So a second run that only cut the overlap short found no other task, and left
the leaked token a week there. It now compares all of them, and looks once more for slices that were launched during the run.

**Turned down.** Rotating the others unasked. The same command gives one task to another team, whose token would then open every task, and that
was [a bug before](own-credential-takes-other-tasks.md). A warning would leave the leak in every script.

**Cost.** A script that rotates tasks of one token one by one needs either option.

**Test.** `rotation-leaves-a-leaked-token-on-other-slices`, also with `--shorten`.
