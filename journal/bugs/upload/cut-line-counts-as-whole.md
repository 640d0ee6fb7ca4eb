# A line that was cut short counted as a whole one

**Found by** a model tester, on 0.6.0. `[50, 60, 2` counted as three numbers.

**Cause.** Brackets were trimmed and not matched, and the CSV reader closed an open quote at the end of its input.

**Fix.** An open bracket or quote is refused. A bare last line with no line break still counts, since many editors write files so.

**Cost.** None.

**Test.** `tests/cases/upload/cut-line-counts-as-whole`.
