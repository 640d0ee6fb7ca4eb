# A lane's refusal was sent before it was written

**Found by** a model tester who checked a record against the promises.

**How it showed.** A node refused a small upload just after `task end`, and was killed. The ledger lacked the refusal.

**Cause.** Only the path for large or doubtful uploads waited for the count to be written. The one for small uploads refuses nothing itself, but a lane can.

**Fix.** Both paths call `follow_up` in `server/src/http/dap/upload.rs`. A cycle's refusals are followed up side by side. Each had read the shards in
turn, for up to 2 s, while the cycle's other replies waited.

**Cost.** The replies of a cycle in which a lane refuses a report wait for that write, for up to 1 s.

**Test.** The case `refusal-replied-before-written`.
