# Five junk uploads make a quiet task unhealthy

**Found by** a model tester of an earlier round.

**How it showed.** After five undecodable uploads from anybody, `status --check` failed.

**Cause.** `uploads_refused` is raised once over half of a task's recent uploads are refused, from five on.

**Fix.** None. A node cannot tell junk from five real clients whose uploads are lost, and the alarm is promised for
those. Leaving out only what cannot be decoded would hide a client release with a broken encoder, and would stop nobody:
uploads need no credential, so five well-formed reports with an old timestamp raise the alarm as well. A higher threshold
would only move the number, and would hide the losses of a task with a few reports an hour.

**Cost.** None.

**Test.** The case `five-junk-uploads-unhealthy`, which is expected to fail.
