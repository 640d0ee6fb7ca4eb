# A command died when its standard error was closed

Found by a model tester, working on the clients.

**How it showed.** `collect 2>&1 | head -1` panicked at its second message, and left its request.

**Cause.** `eprintln!` panics if the write fails.

**Fix.** The commands write with `print::say!`, which ignores that.

**Cost.** None.

**Test.** `a_collect_withdraws_its_request_without_its_standard_error_and_after_a_new_token`.
