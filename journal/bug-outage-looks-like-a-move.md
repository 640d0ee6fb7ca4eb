# An outage of the Helper can look like a move (open)

**Found by** a model tester of [the fix for a moved Helper](bug-moved-task-loses-cached-keys.md), which caused it. That fix is kept, since the old bug lost acknowledged reports, and this one gives 503.

**How it shows.** With no move, most uploads got 503 in three cases: the Helper rotated its key while its ingress refused jobs; a fourth address in the link led to another
DAP server, and the Helper was killed; or that address had been the Helper's, and now had a stranger's certificate. With jobs that took 3 s, a rotation cost three or four uploads.

**Cause.** A Helper advertises only its newest key, so after a rotation all its keys are new until an inquiry is answered, for which it has 2 s. Keys count as a sign from any
address, and an address that has once answered is never forgotten (`peer/move_watch.rs` and `peer/span.rs`).

**Not fixed,** for lack of time. The tester's ideas: have the reply with keys name the cluster, count keys only from an address that has given a known one, and forget an
address that is untrusted while others answer.

**Test.** `tests/cases/outage-looks-like-a-move`, which is expected to fail in both of its modes.
