# A repaired task's public file could not be renewed after a rotation

Found by a model tester, checking the fixes of this release.

**How it showed.** `task import` refused the file's old collector token, and the Leader's operator has only the hash of the
new one.

**Cause.** The refusal of an import that would change nothing, new in this release, also kept it from writing the public
file.

**Fix.** If the cluster holds just these public parameters, the file is written although the import is refused.

**Cost.** The command still exits with 1, since the file's token is not in force.

**Test.** The case `repaired-file-cannot-be-renewed`.
