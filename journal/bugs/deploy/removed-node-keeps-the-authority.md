# Open: a stolen node has the authority's key

**Found by** a model that read the threat model of release 0.6.0.

**How it showed.** A node was replaced and removed. After `recover` on it, it gave a new node a certificate that the cluster's
`ca.pem` verifies.

**Cause.** The key is in control's metadata, so that any node can take a `join`. No command replaces the authority.

**Why it is open.** Keeping the key off the nodes would pass the test, and end little. The thief would still have the HPKE keys, the verify keys, the
tokens, and a certificate for the cluster's URL that is good for ten years, which DAP's clients cannot be told to distrust. Unattended joins and
renewal would stop. What ends the theft is a new `ca.pem` at every client and partner, and new tasks, since a verify key never changes. That is
founding a new cluster, which works today. A command that replaces only the authority is possible, and was not built.

**Test.** `tests/cases/deploy/removed-node-keeps-the-authority`, expected to fail. [Swap](shares-can-reach-swap.md) has its own entry.
