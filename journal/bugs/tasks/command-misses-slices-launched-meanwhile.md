# `task end` and `task pause` miss slices that are launched meanwhile

**Found by** a model tester, before release 0.9.0.

**How it showed.** Beside a running `task apply`, both exited with 0, and 900 of 1,400 slices went on taking uploads.

**Cause.** `Meant::find` lists the IDs before the call's turn, and nothing looks again. Later slices then inherit nothing.

**Open.** No fix has been tried.

**Test.** None yet. The tester's script needs a launch of several calls, which is too heavy for a case.
