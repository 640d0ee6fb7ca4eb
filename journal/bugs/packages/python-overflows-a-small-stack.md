# Python's calls overflowed a small stack

**Found by** a model developer, who looked for [C's fault](save-overflows-a-small-stack.md) in Python.

**How it showed.** A tick or a flush ended the app with SIGSEGV on a thread with 32, 64 or 128 KB, of which the last is musl's default.

**Cause.** The whole upload ran on the caller's stack, through several frames of 30 to 55 KB.

**Fix.** Each call that uses the network runs on a thread of its own, in place of the runtime's worker. The caller's thread still handles signals, and
calls the function for outcomes. An outbox and a collector are made on such a thread too.

**Test.** `test_calls_work_on_a_stack_of_32_kb` in `crates/python/tests/test_api.py`.
