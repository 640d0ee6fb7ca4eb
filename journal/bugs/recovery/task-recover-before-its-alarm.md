# A case ran `task recover` before the alarm that it answers

Found by a model, in a run of CI.

**How it showed.** `recover-keeps-new-lanes --stopped` got no total, and then failed in 3 of 18 more runs.

**Cause.** In those three, `cluster_restored` stood at the end. So the Helper had shown the missing lanes only after the case's
`task recover`, which had nothing to accept. The cluster waited, and its alarm named the way out. It is not known whether
[a recovered Leader's silence](newest-disks-after-recover-control-raise-an-alarm.md) has made that order likelier.

**Fix.** The case waits for that alarm or a total, and then runs the command. It demands the same total. 20 of 20 runs passed.
