# One partner's labels broke `status` (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One Leader applies 1,000 metrics with 64 KB of labels each, which is within the default limits of an
agreement. The Helper's operator must still get answers from `status` and `task list`.

**Cause.** `admin/inspect.rs:85`, `launches.rs:187`, `releases.rs:73`

**Fix.** None has been tried yet.

**Test.** `tests/cases/partners/one-partners-labels-break-status`, expected to fail.

**Later.** [It was fixed](../tasks/labels-break-status.md), and the case passes.
