# Open: reboot after 35 s stops groups

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One Leader node of three dies. 35 s later another reboots. "After a member has been silent for 30 s,
another node can reboot and its groups go on", so a new hour must be counted. In between, the third node's process is
restarted, with its marks, as by a rolling change of settings.

**Cause.** `replica/liveness.rs:87,396`

**Fix.** None has been tried yet.

**Test.** `tests/cases/reboot-after-35-s-stops-groups`, expected to fail.
