# Behind a proxy that strips headers, a mistyped verify key costs reports (open)

**Found by** a model tester of the path to the Helper.

**How it shows.** Two splitsum operators import a task, and the Leader's verify key is mistyped. `task check` exits 0, 120 of 120 acknowledged reports are rejected, and
`task repair` is then refused. It happens under both drafts.

**Cause.** Without the headers, both other signs of a splitsum Helper need the verify key: the greeting and an inquiry's MAC. So the Leader takes the Helper for other software.

**Not fixed,** for lack of time. The tester's idea: answer an unsound inquiry with a problem that the Leader knows, and pause on it.

**Test.** `tests/cases/stripped-headers-hide-a-wrong-key`, which is expected to fail.
