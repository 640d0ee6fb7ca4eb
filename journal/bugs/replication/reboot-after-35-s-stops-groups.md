# A reboot 35 s after a death stopped groups

**Found by** a model tester, on release 0.6.0.

**How it showed.** One node of three died, a second was restarted after 25 s, and the third rebooted after 35 s. The groups whose lead had
changed had not excused the dead node, and waited for it.

**Cause.** Each leader timed a silence from its own election.

**Fix.** Every node already calls its partners on each beat, so it now times their outages, and its leaders go by that. A process that has
never heard a partner takes the figure from the first answers of the others. Safety does not rest on it.

**Cost.** A few bytes in each answer to heartbeats.

**Test.** The case `reboot-after-35-s-stops-groups`.
