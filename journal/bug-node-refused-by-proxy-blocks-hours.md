# One node that the Helper's proxy refuses blocks every hour

**Found by** a model tester, working on the path between the operators.

**How it showed.** A proxy gave one Leader node 403 or 502, and let the others through. That node's reports waited, and
the sealed hour was not released.

**Cause.** A detour is looked for only when a request gets no reply, and any status counts as a way through.

**Fix.** None yet. Stopping that node frees its lanes. Probes would have to compare statuses between members.

**Cost.** None.

**Test.** The case `node-refused-by-proxy-stalls-all`.
