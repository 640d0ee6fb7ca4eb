# A retry beside a stopping upload counted twice

**Found by.** A model that tested release 0.6.0.

**How it showed.** `timeout` stopped a piped `upload`, and the retry began while that still waited for its requests.
Both counted. The model that fixed it found a twin: if the stopped run's requests succeed first, it deletes its state,
and a later retry counts twice too.

**Cause.** A running upload from a pipe was taken for another event. And a run that was told to stop could still
succeed, though its caller had given it up.

**Fix.** A signal is saved in the state, and a run of the same lines beside such an upload is refused. An upload that
has had a signal keeps its state and fails, even if every line was accepted.

**Cost.** Such an upload must be run again, which sends nothing.

**What is left.** A caller that kills only a shell, and leaves `upload` running with no signal, still starts a second
upload.

**Test.** `tests/cases/upload/retry-beside-a-stopping-upload`, also with `--finished`.
