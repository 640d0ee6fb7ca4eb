# A reboot just as the excuse fell due

Found by a model, which put back what a loosened test had once demanded.

**How it showed.** A zone stood still, and another node rebooted exactly 30 s later. No hour was counted in the next 38 s,
in each of three runs. After 35 s of silence, the groups went on in every run. The case had waited 60 s.

**Cause.** From reading: after 30 s a group's leader only begins to excuse the member. That takes two commits, and an
election first if the silent member led.

**Fix.** None has been tried. The groups wait until the silent node is back.

**Test.** `one-down-one-reboots --sharp`, which may fail.

**Later.** [The excuse begins 5 s earlier](a-majority-runs-and-waits.md), and that run passes.
