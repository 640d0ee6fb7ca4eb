# Open: proxy variable is dropped in silence

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Ordinary forms of `HTTPS_PROXY` are silently ignored. Another gets its password printed.

**Cause.** `http/pool.rs:72,105`

**Fix.** None has been tried yet.

**Test.** `tests/cases/proxy-variable-is-dropped-in-silence`, expected to fail.
