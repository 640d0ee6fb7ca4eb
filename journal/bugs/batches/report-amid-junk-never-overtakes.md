# A report amid junk never overtook it

**Found by** a model tester, who tried to break an unreleased fix.

**How it showed.** A batch's last valid report came in the middle of a 30 s burst of junk. Two minutes later it had not
counted, and 89,500 reports were pending at 3 a second.

**Cause.** That fix favoured only the newest reports.

**Fix.** Junk is [sifted](junk-burst-stops-a-sized-task.md), wherever it lies.

**Test.** `report-amid-junk-never-overtakes`.
