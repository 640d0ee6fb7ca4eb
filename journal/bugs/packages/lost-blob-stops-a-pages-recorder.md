# A missing file of Chromium's stopped a page's recorder for good

**Found by** a model tester, in release 0.8.0.

**How it showed.** Chromium keeps a value of over 64 KB in a file of its own. Once that was removed, 60 of 60 starts gave `NotReadableError`.

**Cause.** Both copies of the state were in one value, which every change had to read.

**Fix.** Pieces have at most 32 KB, so they get no such file. One that is lost all the same is replaced by a zero, and counts as damage.
A first try went on in the same transaction, with `preventDefault`. Chromium aborts it regardless, so each piece is tried in one of its own.

**Test.** The case of this name, with `--whole` for what release 0.8.0 stored.
