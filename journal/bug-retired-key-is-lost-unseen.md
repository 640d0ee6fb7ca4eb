# Open: retired key is lost unseen

Found by a model tester, who tried to break a fix. Its report:

Kind: loss, with no alarm. Another trigger of KEY3. The Helper of other software is a front for a real one.

Promise: KY8, and limits.md: a Helper that loses its key "rejects the jobs that are under way ... Later reports wait".

Seen: the Helper rotates, and later loses or deletes the retired key, with no outage. One client in five still has it. From 70 s later, 600 of 3,000 acknowledged reports are rejected as `hpke_unknown_config_id`. The clients are never told to refetch, and `status` has no problem just afterwards.

Cause: a retired key is tested only when a new key appears (leader/peer/keys.rs:220, prober.rs:263) or a node's finding lapses, which takes a job with more rejections than acceptances (aggregation/delivery.rs:379). A real `hpke_unknown_config_id` for a key that is believed held triggers no test. A node's first job does test, which is probably why a first version without the warm-up passed.

Repeated: 3 of 3 (DAP-21 twice, --dap9 once). The control passes.

**Fix.** None has been tried yet.

**Test.** `tests/cases/retired-key-is-lost-unseen`, expected to fail.
