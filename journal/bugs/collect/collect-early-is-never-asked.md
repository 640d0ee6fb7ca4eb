# `collect` did not ask early for an imported task at an older Leader

**Found by** a model tester, who tried to break the fix that keeps `collect` from closing a running bucket at Janus. For an
imported task with `collect_early`, `collect` waited for the interval's end, where 0.4.0's got the result at once.

**Cause.** That fix. `wait_before_asking` (`client/src/collect.rs`) knows a splitsum Leader only by a bound task ID, or by
`splitsum-receipts` on its keys. A Leader of 0.4.0, or one behind a proxy that hides the header, shows neither.

**Fix.** It asks for the keys of a random task. Every release of splitsum refuses that with the same words, which are in the body,
so they pass a proxy that hides headers. A proxy that replaces the bodies of refusals still makes `collect` wait.

**Cost.** None: the request replaces one for the task's own keys.

**Test.** The case `collect-early-is-never-asked`, which the upgrade tests also run against 0.4.0.
