# Pinning members' keys

## The problem
Every node holds the authority's key, since any node signs a joiner's certificates and renews its own. So a removed node could sign
a certificate for any member's number. The list of removed numbers stopped only a node that did not try.

## Options
Keeping the authority's key off the nodes would mend this at the root, but then joining and renewing need a person, and clusters of
0.1.0 have already spread the key. Pinning works for those too: the question that precedes the raise brings back each member's key.
That is trust on first use, so a node that was posing as a member at that very moment would be pinned.

## What the first sketch missed
- **A caller's address is remembered, and later asked for directories.** Checking requests alone would have let a stranger register
  an address and then serve a forged directory, with its own pins. Only a member's address is kept, and outgoing calls are checked too.
- **An empty disk has no pins.** The node would believe the first caller with a certificate. So there is a copy in `keys_dir`, which
  survives the disk, and `join` gets it with the certificates. A founder that is alone writes none, or the backup that the manual
  asks for after `init` would trust nobody.
- **A stale node must still learn.** A refused caller may be a member that has just joined, so each refusal makes the node ask the
  members for their directories. The check is made for each request, not each connection, so news takes effect at once both ways.
- **Joining again replaces the key,** which would shut out a machine that is still running. That is now refused while it answers.

The handshake's protocol number stays at 1, because a node with an empty disk does not know the cluster's version and must still be
heard. A new build shows itself by ALPN instead, which 0.1.0 ignores.

## What remains
The authority also signs the server certificates that clients and `admin.toml` trust. A removed node on the network path can still
pose as a node to them. The threat model says so.
