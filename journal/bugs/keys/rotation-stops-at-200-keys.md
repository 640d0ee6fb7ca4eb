# Open: rotation stops at 200 keys

**Found by** a model that read the guides of release 0.6.0.

**How it showed.** In the simulator, the 200th rotation is refused: "the cluster holds 200 keys".

**Cause.** A retired key is kept, since clients may have it built in.

**Why it stays open.** DAP names a key by one byte, so some such ceiling must exist. Going on would take the deletion of a key
that reports may still need, which trades a refusal for a loss. An operator can close keys, and
[abandoned ones close by themselves](../../decisions/pinned-keys.md).

**Test.** `rotation_goes_on_beyond_200_keys`, expected to fail.
