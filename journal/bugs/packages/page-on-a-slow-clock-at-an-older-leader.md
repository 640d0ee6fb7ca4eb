# A page could not check its clock against a Leader that answers no probe

**Found by** a model tester, before 0.7.0.

**How it showed.** At a Leader of 0.6.0, a page whose clock was two hours slow lost one value with each flush.

**Cause.** A browser hides `Date` from another origin unless the server exposes it, which 0.6.0 does not.

**First verdict: no fix.** The package cannot change what that server exposes, and waiting for a `Date` would stop every page at such a Leader.
That overlooked a second server: a page can always read the `Date` of its own site, which it trusts with its code anyway.

**Fix.** If the Leader shows no `Date`, a flush sends `HEAD` for the page's own path. The reply only counts as a lower bound of the time, since a
service worker may answer with an old one, and a right clock must not wait for that. It is the slow clock that loses values. A fast one dates one
value too late, which is kept until the Leader takes it, and the rest wait.

**What remains.** A page whose site gives no `Date`, as an extension's, or cannot be reached, is as before: it has only its own clock. A fast clock cannot be told from a right one
beside a service worker's old reply, so `page-on-a-fast-clock-at-an-older-leader` is expected to fail.

**Test.** `tests/cases/packages/page-on-a-slow-clock-at-an-older-leader`, also with a right clock.

**Later: the fast clock.** A page is told whether a service worker controls it. If none does, its site's `Date` now bounds the time on both sides, as the Leader's would, so
no value is dated too late. The cost is that values wait at a site whose own `Date` is over five minutes slow, and the flush says so. Under a service worker, a query that
no cache has seen was weighed, but a worker may ignore queries, and a right clock would then wait for good. `page-on-a-fast-clock-at-an-older-leader --service-worker` is
expected to fail.

**Later: workers.** If the device's date is past the site's, a worker asks again 1.1 s later. A `Date` that has moved on by a little is live, and bounds the
time on both sides. So `--service-worker` passes. One that stands still looks the same to a right clock and to a fast one, so `--cached` is expected to fail.
