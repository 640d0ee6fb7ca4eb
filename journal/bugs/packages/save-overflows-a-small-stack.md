# A save overflowed a stack of 32 KB

**Found by** a model tester, in release 0.8.0.

**How it showed.** `splitsum_save` crashed on such a thread.

**Cause.** The reserve's random bytes were an array of 16 KB, passed by value.

**Fix.** They are drawn 512 at a time.

**Test.** `crates/c/tests/api.c` makes every call on such a stack.
