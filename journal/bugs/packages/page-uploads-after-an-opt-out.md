# A page uploaded after an opt-out

**Found by** a model tester, in release 0.8.0.

**How it showed.** An upload that waited for its preflight left, and counted, 2 s after the tick had said `disabled`.

**Cause.** Dropping the future of a `fetch` aborts nothing.

**Fix.** Each request has an `AbortController`, which its drop aborts.

**Test.** The case of this name, in both browsers.
