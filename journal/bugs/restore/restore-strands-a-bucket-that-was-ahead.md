# A restore left open a bucket that could never match

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** The Leader had counted a report of the next bucket, which the restored Helper lacked. That batch
  mismatched for good.
- **Cause.** A Helper counts reports up to five minutes ahead, and the edge of the loss left that out.
- **Fix.** At format 7 a Helper whose Leader keeps its sums adds those five minutes.
- **Cost.** Five more minutes of buckets are lost with such a Leader.
- **Test.** `tests/cases/restore/restore-strands-a-bucket-that-was-ahead`, in which a front makes the Leader speak only DAP.
