# Open: stalled job gets a final 408

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A job whose body stalls gets 408, which a Janus with a raised timeout takes as final.

**Cause.** `http/dap/body.rs:271`

**Fix.** None has been tried yet.

**Test.** `tests/cases/stalled-job-gets-a-final-408`, expected to fail.
