# A damaged voter that was due to leave kept control on two voters

**Found by** a model tester, in a recorded storm of faults.

**How it showed.** Control moved one vote while a second voter was down. That one was drained too, and came back with a damaged replica. Control never moved
again, and the drain never ended.

**Cause.** Control moves no vote until each earlier voter has synced the last move or has no files. A leader rebuilds replicas only on wanted nodes. And a
damaged replica that was awaited deleted itself only if it no longer voted.

**Fix.** It also deletes itself if a quorum is in service without it, which is what an order to rebuild proves. The recovery model already lets a voter that
is empty count as having confirmed.

**Test.** The case `damaged-voter-blocks-control`.
