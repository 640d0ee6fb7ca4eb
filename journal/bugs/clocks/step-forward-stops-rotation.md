# A brief step forward of the clocks stopped rotation

**Found by** a model tester, on release 0.6.0.

**How it showed.** All clocks were a year ahead for a quarter of an hour. No key was made in the next three months, and no
alarm said so.

**Cause.** The advertised key was dated a year ahead, and the schedule counts from that date.

**Fix.** A key that is dated over a day after the latest possible time has an unknown age, so it is rotated. Its twin is a
pending key with such a date, which waited as long for a silent member: each node now times that minute itself.

**Cost.** One more rotation after such a step, and after a step back of over a day.

**Test.** `step-forward-stops-rotation`. The twin has no test of its own.
