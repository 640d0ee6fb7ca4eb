# Open: recover under load withholds hours

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After two machines are lost under load, `recover` on the standby can make every open hour
`batchMismatch`.

**Cause.** The partner has counted jobs that the standby lacks. Let both sides take those jobs back. Also weigh deleting
the thin standby.

**Fix.** None has been tried yet.

**Test.** `tests/cases/recover-under-load-withholds-hours`, expected to fail.
