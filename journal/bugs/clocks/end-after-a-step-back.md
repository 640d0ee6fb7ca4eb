# `task end` after the clocks were put back ended the task hours later

**Found by** a model tester of clients.

**How it showed.** A Helper's clocks had been two hours fast, and were corrected. `task end` exited with 0, and set an end two hours away.

**Cause.** For ten minutes after a step back, an end is counted from the time before it. That is needed: if the step is the mistake, an end by the
new time rejects two hours of acknowledged reports. A cluster cannot tell which it is. But the command did not say so.

**Fix.** The late end is still recorded, and the command then fails, naming the step and saying to run it again in ten minutes. A Leader's end at
once goes by a flag, and is not affected.

**Cost.** In those ten minutes a Helper cannot end a task at short notice, as before. The Leader can.

**Test.** The case `end-after-a-step-back`.
