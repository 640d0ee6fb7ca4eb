# A retry from a grown copy counted twice

**Found by.** A model tester, who tried to break the fix of `retry-after-a-deployment-counts-twice`.

**How it showed.** A failed `upload`'s file was copied, and one line was appended. The same command exited with 0, and
151 lines counted as 301.

**Cause.** Another file's unfinished upload was looked at only if its digest was equal.

**Fix.** It is compared like the file's own. If this input begins with its lines, the command sends nothing, and names
both ways on.

**Cost.** A file is refused while another that it begins with is unfinished. Its start is read once more for each of the
task's unfinished files. A copy whose first lines have changed still passes for other input.

[A later fix](refused-file-blocks-every-longer-one.md) narrowed this to files of the same name.

**Test.** `tests/cases/upload/grown-copy-counts-twice`.
