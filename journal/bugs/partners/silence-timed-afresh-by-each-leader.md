# No spare stepped in while control's lead kept changing

**Found by** a model tester, following leads.

**How it showed.** Control's preferred leader crashed every 25 s. A dead node of another triple was not replaced in 180 s.

**Cause.** Each leader timed every silence from its own election.

**Fix.** From format 5, the leader leaves its record of silences with control's other voters, and a new leader takes the newest. The record is
of durations, so no clock bears on it. Keeping it in control's log would have outlived a restart of all three too, but costs an entry for each
flicker, and after such a restart it is right to begin again.

**Cost.** Two small calls a round while any member is silent.

**Test.** The case `spare-waits-for-steady-control`, in which the spare now steps in after 34 s.
