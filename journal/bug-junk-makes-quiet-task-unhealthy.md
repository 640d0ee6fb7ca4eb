# Five junk uploads make a quiet task unhealthy

**Found by** a model tester of an earlier round.

**How it showed.** After five undecodable uploads from anybody, `status --check` failed.

**Cause.** `uploads_refused` is raised once over half of a task's recent uploads are refused, from five on.

**Fix.** None. A node cannot tell junk from five real clients whose uploads are lost, and the alarm is promised for
those.

**Cost.** None.

**Test.** The case `five-junk-uploads-unhealthy`, which is expected to fail.
