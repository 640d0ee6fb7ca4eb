# Open: ctrl c waits for a name server

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A device's name servers are silent, as on a network that is half gone. Ctrl-C must end `flush` at
once, as the package's README says. In the control they answer, and the Leader is down. It needs root.

**Cause.** `python/lib.rs:38`, `browser/ts/index.ts:63`

**Fix.** None has been tried yet.

**Test.** `tests/cases/ctrl-c-waits-for-a-name-server`, expected to fail.
