# A repaired task's public file could not be renewed after a rotation

Found by a model tester, checking the fixes of this release.

**How it showed.** `task import` refused the file's old collector token, and the Leader's operator has only the hash of the
new one.

**Cause.** The refusal of an import that would change nothing, new in this release, also kept it from writing the public
file.

**Fix.** If the cluster holds just these public parameters, the file is written although the import is refused.

That left the operator no file with which `task import` or a second `task repair` could succeed. So the file of a task that
the cluster has may leave `collector_token` out, and the refusal says so.

**Turned down.** Succeeding with the old token in the file. The cluster keeps no deleted token, so it cannot tell that one
from an edited one, for which success [would mislead](../other/import-again-changes-nothing.md).

**Cost.** After a rotation, the token must be taken out of the file or brought up to date. Until then both commands exit with 1
if they have nothing else to change.

**Test.** The case `repaired-file-cannot-be-renewed`, in both modes.
