# One dead address hid the keys of other software

**Found by** a model, testing 0.6.0.

**How it showed.** One of a Helper's two listed addresses was down, and counting went on through the other. The Helper rotated its key,
and was later replaced. All 1,000 waiting reports were rejected.

**Cause.** The Leader believed a new key only once every address had given it, since [an address may lead to another
server](wrong-address-condemns-a-key.md). Silence counted as disagreement, and a key that is not remembered is never missed.

**Fix.** Only the addresses that give keys must agree (`leader/peer/keys.rs`).

**Cost.** If only an address of another server answers, its key is remembered. No upload is refused for an ID that the Helper advertises.

**Test.** The case `dead-address-hides-a-lost-key`.
