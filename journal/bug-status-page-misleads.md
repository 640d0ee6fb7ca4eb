# Open: status page misleads

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The status page gives a growing backlog a time to drain, cuts a ledger at 500 rows, misses searches
with a slash, and advises a `task check` that fails as written.

**Cause.** Not known.

**Fix.** None has been tried yet.

**Test.** There is none yet.
