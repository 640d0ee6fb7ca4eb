# `collect --next` could print batches and exit with 1

**Found by** a model that read the manual of 0.8.0. A script that discards the output of a failed command lost them.

**Cause.** One refused slice failed the run, although the others had moved on.

**Fix.** It fails only if it has printed nothing. The refused slice is named each time.

**Test.** The case of this name.
