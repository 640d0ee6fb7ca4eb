# Open: without spare cores, a paused task still stops other uploads

Found by a model, which ran CI at a load of about 200 on 32 cores.

**How it showed.** `a_paused_task_stops_no_other_while_its_reports_fit` failed once: the other task's uploads did not reach their count.

**Cause.** Not confirmed. Checkpoints have a low priority, and only they free the log. The fleet may also have been starved itself.

**No fix was tried.** No expected failure is kept, since it takes a machine that is several times overloaded.
