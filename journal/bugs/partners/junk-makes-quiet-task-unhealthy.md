# Five junk uploads made a quiet task unhealthy

**Found by** a model tester of an earlier round.

**How it showed.** After five undecodable uploads from anybody, `status --check` failed.

**Cause.** `uploads_refused` is raised once over half of a task's recent uploads are refused, from five on.

**Fix.** A body that decodes as no report may never have been one, so it counts toward those five only in a full sample of 20
uploads. Leaving it out altogether would hide a client release with a broken encoder. Reports that decode count as before.

**What cannot be fixed.** Uploads need no credential, so anybody can still raise the alarm with five well-formed reports that are too
old. They are the very bytes that five real clients would send, and the alarm is promised for those.

**Cost.** On a quiet task, a broken encoder is seen after 20 uploads, and not five.

**Tests.** The case `five-junk-uploads-unhealthy`, and `doubtful_failures_count_only_in_a_full_sample_and_hide_no_others`.
