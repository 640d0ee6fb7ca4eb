# A follower lost a batch that its own search had closed at a Janus Leader

**Found by** a model tester of clients, with an unmodified Janus 0.7.135.

**How it showed.** A follower [searched for the first hour that had not expired](bug-follower-hangs-on-foreign-expiry.md). Janus finished the batch that it asked for. In the 13 s before the follower
went on, that batch's empty first hour expired, and Janus never showed the result again.

**Cause.** At another Leader every request stands, but the search kept only the interval, and threw the result away.

**Fix.** The follower polls that request for up to 12 s at once, and keeps its result until it has confirmed the hours before it. Janus still hides a batch whose first hour expires before
the result has been fetched, from any collector.

**A fault in the fix.** A second model tester had the hidden hour released after all. The follower then aborted at the kept batch, since it printed that without having saved its request.

**What remains (open).** That tester also showed that the batch is still lost if the follower is restarted before it prints it, or Janus takes over 12 s. Keeping the result in the position file, and polling
through the wait, have not been tried. The case `follower-at-a-moving-expiry --restart` may fail.

**Cost.** Up to 24 s more to get past expired hours, if the Leader does not finish that batch.

**Tests.** The cases `follower-at-a-moving-expiry` and `follower-after-a-spell-of-404s`.
