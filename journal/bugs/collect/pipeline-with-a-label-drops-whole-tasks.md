# `collect --all --public-by` left out tasks that lack the dimension

**Found by** a model tester, on 0.8.0. It exited with 0, and said nothing.

**Cause.** A task with no such label passed for one with another.

**Fix.** A label narrows only the tasks that have its dimension.

**Test.** The case of this name.
