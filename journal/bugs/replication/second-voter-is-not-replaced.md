# Open: control replaces no second lost voter

**Found by** a model tester, on release 0.6.0.

**How it showed.** A cluster of three voters and two spares lost its first three machines one by one. The other groups moved twice. Control
moved once, and went down with the third machine.

**Cause.** It is deliberate. Control moves a vote only once each earlier voter has confirmed the last move, or has been removed.

**Why it is not fixed.** A silent machine may only be cut off. Let A be replaced unawares, and then B. B is no member, so it may be wiped.
If C is now restored from an old copy, one member has a bad disk, yet A, B and C hold just what a power cut before the first move would have
left, and elect a second leader. [The model](../../decisions/recovery-model.md#controls-own-replacements) shows that fork, and weighs the other rules. Only
the operator knows that A is gone. `status` asks for `member remove` from the first loss on, and the case's `--control` shows that this works.

**Test.** The case `second-voter-is-not-replaced`, expected to fail.

**Looked at again, by reasoning only.** A splitsum partner would expose the fork, but only after it has elected a leader, and other software never. The counts against snapshots
do not outlast the reboots. Adding the spare as a fourth voter keeps B a member, but a majority of four is three, which the third loss breaks as well.
