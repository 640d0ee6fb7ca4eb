# A recovered Helper forgets a release

Found by a model tester, before 0.7.0. Its report:

Promise: PT19 (`releases` lists each batch). recovery.md warns that `recover` can break promises; README.md:149 lists this.
Shown: h1 stops, an hour is collected, h2 and h3 are destroyed, h1 is recovered. The Leader lists 1 release, the Helper 0; its bucket is `open`; neither `status` has a problem.
Cause (by reading): crates/server/src/admin/releases.rs:53 lists only control's own results, which the survivor lacks.
Ruled out: the Helper listed the release before the loss. Not tested: a second release, a repair after 15 s, older builds.
Runs on e426fefa (all that time allowed):
- case: FAIL
- --control: PASS: the Leader lists 1 releases and the Helper 1; its ledger has [{'start': 1799499600, 'state': 'collected', 'stored': 100, 'aggregated': 100, 'rejected': {}, 'duplicate': 0, 'expired': 0, 'pending': 0, 'refused': {}}]; problems: [], []
- case: FAIL: the Leader lists 1 releases and the Helper 0; its ledger has [{'start': 1799499600, 'state': 'open', 'stored': 100, 'aggregated': 100, 'rejected': {}, 'duplicate': 0, 'expired': 0, 'pending': 0, 'refused': {}}]; problems: [], []

**Open. No fix was tried,** for lack of time. A recorded run showed it first.

**Test.** The tester's case, expected to fail.
