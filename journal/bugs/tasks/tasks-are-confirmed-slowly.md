# Tasks without an agreement were confirmed one at a time

Found by a model tester, on release 0.6.0.

**How it showed.** Seen once: at most ten tasks a second were confirmed, and each upload to the others was held for 5 s
before its 503.

**Cause.** The watcher committed one entry for each task, and read control again before the next.

**Fix.** Each round confirms all that are ready in one entry, as under an agreement. The hold stays: it is what lets a
client that never retries get through while its task is being confirmed.

**Test.** `many_tasks_without_an_agreement_are_confirmed_together`, in the simulator. It was not shown again on real
processes.
