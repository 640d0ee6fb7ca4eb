# `--everywhere` replaced another collector's own token

**Found by** a model tester, before release 0.9.0.

**How it showed.** `weekly` had got its own token with `--only`, and the usual overlap. A rotation of `daily` with `--everywhere` revoked that
token, and gave weekly's results to daily's new one.

**Cause.** The command matched lapsing tokens too, and an overlap ends only by putting a token in force.

**Fix.** It changes nothing, names such a task, and says how to end the overlap there. It cannot do so itself, since it knows only the
ID of that task's token.

**Test.** `rotation-and-a-second-collector everywhere`.
