# A follower of a quiet task never reached the present

Found by a model tester, on release 0.6.0.

**How it showed.** It joined empty buckets until its first one expired, and then began again from one bucket.

**Cause.** Passing expired buckets also dropped the request's end.

**Fix.** The end stays, since the buckets before it are known to be short.

**Cost.** None.

**Test.** `tests/cases/collect/follower-circles-at-the-expiry`.
