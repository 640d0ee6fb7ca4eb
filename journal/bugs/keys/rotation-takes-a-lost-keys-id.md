# A Helper with many keys stayed on a lost key's ID

**Found by** a model tester, on release 0.6.0.

**How it showed.** A restored Helper with over 64 keys rotated to the ID of a key that it had lost. The Leader refused every
fresh upload until the next rotation.

**Cause.** A Helper leaves such an ID at its Leader's word, but only while it has few keys, so that no Leader can use up the
room. The bound was 64, which monthly rotations with X-Wing reach in under three years.

**Fix.** The bound is 160. Idle keys close once over 100 are retired, so monthly rotations stay near 110, and the 40 places
above the bound last longer than it takes unused keys to go.

**Cost.** A hostile Leader can have more keys made. A Helper that holds 160 keys still needs `key rotate` after such a clash.

**Test.** `rotation-takes-a-lost-keys-id`. It now loses 32 keys and not 8, so that a clash comes within a few rotations, and
it counts a clash of either key.
