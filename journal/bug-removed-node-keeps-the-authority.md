# Open: a stolen node has the authority's key

**Found by** a model that read the threat model of release 0.6.0.

**How it showed.** A node was replaced and removed. After `recover` on it, it gave a new node a certificate that the cluster's
`ca.pem` verifies.

**Cause.** The key is in control's metadata, so that any node can take a `join`. No command replaces the authority.

**Fix.** None has been coded, for lack of time. It takes a second authority, a period in which both are trusted, and a new
`ca.pem` for every client and partner. Until then, found a new cluster after a theft.

**Test.** `tests/cases/removed-node-keeps-the-authority`, expected to fail. That shares can reach swap has no test, since one
would have to change the machine's swap.
