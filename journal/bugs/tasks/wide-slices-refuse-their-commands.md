# Commands failed or crawled on many or large slices

**Found by** two model testers, on release 0.8.0.

**How it showed.** With 500 slices of 1,000 counters, `task apply`, `ledger`, `task end` and `key rotate-collector` failed with "the response is
larger than 64 MB". `task pause` of 10,000 small slices did under five a second.

**Cause.** Only `task list` asked for tasks in pages, and each slice repeats its ping's meaning. Each slice also took a call of its own, with its
own turn and its own pauses between reads of control.

**Fix.** `Admin::describe` pages for every caller, and leaves the meanings out where they are not needed. One call serves up to 500 tasks.
[The decision](../../decisions/one-word-one-owner.md) has the figures.

**Tests.** `large-sliced-ping-cannot-be-managed`, which also counts the calls that a command makes.
