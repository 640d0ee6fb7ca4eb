# Open: distant end frees the limit

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A partner may have two running tasks. With its limited token at the Helper, it gives each an end in
ten years, and launches two more. No more than two may take reports.

**Cause.** `admin/inspect.rs:85`, `launches.rs:187`, `releases.rs:73`

**Fix.** None has been tried yet.

**Test.** `tests/cases/distant-end-frees-the-limit`, expected to fail.
