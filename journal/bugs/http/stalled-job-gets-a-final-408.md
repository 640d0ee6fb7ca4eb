# A job whose body stalled got a status that Janus takes as final

**Found by** a model tester, on release 0.6.0.

**How it showed.** A link stalled for 45 s in the middle of a job, and the Helper answered 408. Janus retries only 429 and
5xx, so it would abandon the job's reports.

**Cause.** Every late or broken body got 408, whoever sent it.

**Fix.** The peer and the collector get 503 for both. Uploads still get 408.

**Cost.** None is known.

**Test.** `stalled-job-gets-a-final-408`.
