# `task end` and `task pause` miss slices that are launched meanwhile

**Found by** a model tester, before release 0.9.0.

**How it showed.** Beside a running `task apply`, both exited with 0, and 900 of 1,400 slices went on taking uploads.

**Cause.** `Meant::find` lists the IDs before the call's turn, and nothing looks again. Later slices then inherit nothing.

**Fix.** Every command that changes slices goes through `Meant::change_by`, which lists them again after acting, until it finds no new one. At
that look all slices have the change, so control gives it to any later one. What cannot be undone follows only slices with the same version and
parameters, since a deletion frees the name. Resolving the word in the node would not do: a command on many slices takes several calls.

**Cost.** One more listing for each such command. Beside a long launch, it may last until that ends.

**Test.** `command-misses-slices-launched-meanwhile`, whose proxy lets a launch in before each of a command's first two calls.
