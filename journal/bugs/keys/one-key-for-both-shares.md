# A client encrypted both shares to one key

**Found by** a model, reading the code, and a model tester on real processes.

**How it showed.** An imported task's `helper_url` led to the Leader. `upload` encrypted both shares to the Leader's key, and the Leader stored them.

**Cause.** Nothing compared the two keys. The same key imported by both operators has the same effect.

**Fix.** The client makes no report while the two are equal, and fetches both again for its next try. Other clients do not check. The first version
also stopped a program that gives one address of its own for both operators, to open its own reports, so that is let through.

**Cost.** None.

**Test.** `no_report_is_made_while_both_operators_give_one_key`, in `crates/client/tests/api/upload.rs`.
