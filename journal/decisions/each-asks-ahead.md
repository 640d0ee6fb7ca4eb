# `collect --each` does not ask ahead

**The design below was taken out before any release.** It could still lose totals, as "What is left" says: no word of the Leader's holds
past an operator's next command. So 720 hours take about 200 s again, in place of 12. `collect --all` and slices are as fast as before.
Its two cases about connections went with it. `each-misses-a-new-keep-results` and `each-ahead-outlives-keep-results` guard against a third try.

## The problem

One bucket after another takes 0.28 s, nearly all of it waiting, so 720 hours take about 200 s. The target was 10 s.
[A first design](rounds.md) reached that, and was taken out. Asking releases a batch, so a stopped run left up to 256 closed and
unprinted, and `keep_results` then deleted them. It also took a connection for each, so it ran out of files and timed out behind itself
on a narrow link. After one second of 503s it went on one bucket at a time.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A small window, printed as soon as it has come | A reader that stalls or ends, or SIGKILL, still leaves it released and unprinted. That only makes the loss smaller. |
| Store each result in the state folder before printing it | A kill between the poll that seals and the one that fetches loses the window. The folder may not outlast a container. |
| Count `keep_results` from the first fetch | It needs new stored state, and a fetch is not a print. |
| Read `keep_results` from the task's public file | The file may be older than the setting. |
| **Ask ahead only if the Leader has just said that it never deletes the task's results** | Chosen. However the command ends, the next run gets them. |

The Leader says so in a header of each result. Janus, 0.7.0, a proxy that drops the header, and a task with `keep_results` all get one bucket
at a time, as before.

A window has 32 buckets at first, doubles up to 256, and is quartered by any error. It has 64 calls under way. All of them end before
any bucket's own turn begins, so no `--timeout` runs meanwhile, and whatever the window failed at is done again in that turn.

**What is left.** An operator who sets `keep_results` between a stopped run and the next can still have unprinted results deleted. Setting it during a run
lets one more window open, since the mark is as old as the last window (`each-misses-a-new-keep-results`). Asking again first would only narrow that race. A run
that ends in order says how many buckets it may have left so. And the buckets after a short one close at once, where they would have closed
after two seconds or the `--timeout`, so the short one cannot be joined to them any more.

## Figures

720 hours of a histogram of 32, with 3 + 3 nodes on 12 cores of a Xeon whose load was about 100: **12.3, 12.0 and 13.0 s.** These runs
are not paired, and none was on a quiet machine. The first result took 0.8 s, the five windows 9 s, and printing 2 s, with a sync for each result.

A window costs about a second however small it is, half of which is the glance for late reports. Each further bucket costs 5 ms.

**A wrong guess.** With 16 calls under way, two runs took 21 and 22 s. The calls were not slow by themselves: a node counts one task at most five
times a second, and each new request waits for a count. So the calls under way set the rate. Windows of 512 should reach 10 s, and were not tried.
