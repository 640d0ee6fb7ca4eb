# Open: deferring janus below a path

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Helper in Janus's dialect defers every job, and is served below a path by an ingress that strips
it. Janus does not know of that path, so its `Location` starts with `/tasks/`. Its own Leader takes only the job's ID
from there, and polls below the Helper's URL. The Helper is played by a front for a real one. The task must be
confirmed, and 200 reports collected.

**Cause.** `peer/prober.rs:90`, `peer/client.rs:542`

**Fix.** None has been tried yet.

**Test.** `tests/cases/deferring-janus-below-a-path`, expected to fail.
