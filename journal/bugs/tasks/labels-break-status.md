# One partner's labels broke `status`

**Found by.** A model that tested release 0.6.0.

**How it showed.** With 1,000 tasks of 64 KB of labels each, the Helper's commands got no answer.

**Cause.** A page was limited to 1,000 tasks, whatever their size, and passed what a command reads.

**Fix.** A page also ends at 2 MB of parameters.

**Cost.** Such tasks take more pages.

**Test.** `tests/cases/partners/one-partners-labels-break-status`.
