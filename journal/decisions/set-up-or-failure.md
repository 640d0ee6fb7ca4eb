# Telling a failed set-up from a failure

**The problem.** CI refused two of four hand-ins because of the cases. The rig called every exception "could not be set up", even one
after the fault, and deleted the nodes' logs, so nobody could tell a bug from a busy machine. A case that must pass had no second try at
its set-up, and a known issue got three tries after any exception. Twenty cases ran at once, in the order of their names, whatever they took.

## Where set-up ends

| Option | Why not, or why |
|---|---|
| Each case calls a mark | It means editing 458 cases, and a forgotten mark earns retries. |
| The shared faults call the mark, and all before it is set-up | Many cases make their own fault, with a signal, a proxy or a deleted folder. They would never reach the mark, so their real failures would be tried again. That is looser than before. |
| **Set-up is declared, and the mark ends it** | Chosen. An exception is a failed set-up only if it leaves a `setting_up()` block before any shared fault. A case that declares nothing stays as strict as it was. |

The cost is that an upload or a wait before the fault is an error unless the case declares it. That errs on the strict side: a healthy cluster
that refuses an upload has a bug. One gap remains. A case that makes its own fault and then founds another cluster must call the mark itself.

A failed set-up gets one more try, which is printed twice and keeps its logs. An exception in a known issue's case now fails the run at once.

## Logs

They are copied before the nodes are stopped, since cleaning up unmounts disks and adds noise. Data folders and mounts are not entered: a
case may have frozen them. CI may keep no files, so the runner also prints the traceback and each node's last warnings.

## Sharing the machine

A model sampled about 25 cases on an overloaded machine, so these are lower bounds. Most peaked at 0.1 to 0.4 cores and under 0.2 GB. Those with
a heavy load peaked at 0.9 to 2.3 cores and up to 1.5 GB. So the default is one core and 2 GB, the budget is the former 20 on 32 cores, and
only the heavy cases declare more. No run overtakes one that waits for room, which costs a little idle time and cannot starve a large one.

Times are in one file, which the runner learns from its own output. A line in each case would go stale. The gain in CI's time has not been measured.
