# Open: other software costs reports

Listed by a model, from the limits of release 0.6.0.

**What remains.** Other software can cost reports or buckets: a crafted `sumvec` report, a damaged share, an abandoned job, a changed task, a falling clock. Other clients believe a proxy's empty success.

**Outlook.** Most have an argument in the journal. Check each again, and say which remain.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
