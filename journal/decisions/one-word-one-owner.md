# One word, one owner

A sliced task exists only as text in its tasks' names. Release 0.8.0 read a command's word by two rules in the command, and once more at the
node. Testers had it delete another partner's task, and rotate a token on one slice of six. Commands on many slices took a call for each.

## The resolver

`task_name::select` takes everything that a word covers, and refuses unless that has one owner: one partner, one name, and one pair of URLs. A
command asks for the tasks, selects, and from then on sends only IDs. The node uses the same function for callers that send a name, and refuses
one that means several tasks.

| Option | Why not |
|---|---|
| Prefer the task that has the very name | That was the bug. A partner can choose its names. |
| Store each sliced task as one record | It needs a new layout for every task, and names would still have to be read. |
| Resolve only at the node | A new command must work with nodes of 0.8.0, whose rule is the wrong one. |

## One call for many tasks

Every change takes a turn, and each turn reads control twice. So the calls about a task take a list, `each`, and the node serves 128 of those at
once under one turn. Their reads and their entries in control then share messages. It begins none after a second, and answers for those that it
has served, so a call never outlasts its time limit however slow the cluster is. A node of 0.8.0 skips the list, and answers for the first task.
That is slow, and needs no other fallback.

A new command of control for each kind of change would have been faster still, but would have needed eight of them, and the raise.

**A wrong guess** was that 128 at once suits every task. A changed task goes to every node whole. With pings of 1,000 metrics that kept nodes busy
until control lost its majority, and `task delete` failed. The number now falls with the task's size.

## Figures

These are debug builds, with one core for each node, on a machine whose load was 90 to 140 on 32 cores. They are single runs, and only bound
what a quiet machine needs.

| Command | 10,000 slices | 800 slices of 1,000 histograms |
|---|--:|--:|
| `task apply`, at first | 32 s | 113 s |
| `task apply`, with one more label | 8 s | 44 s |
| `ledger` | 12 s | 8 s |
| `task pause` | 6 s | 17 s |
| `key rotate-collector --collector-key` | 7 s | 10 s |
| `task end --after` | 15 s | 32 s |
| `task end` | 9 s | 16 s |
| `task delete` | 43 s | Failed as told above, and then 92 s at a load of 200 |

Release 0.8.0 and this design took turns three times, at a load of 230 to 290:

| Command | 0.8.0 | Now |
|---|--:|--:|
| `task pause` of 200 slices | 30, 10 and 12 s | 0.5, 0.2 and 1.0 s |
| `task delete` of them | 62, 46 and 42 s | 0.8, 0.8 and 1.2 s |
| `task propose` of 100 tasks | 120, 39 and 36 s | 15, 10 and 42 s |
| `task accept` of them | 26, 25 and 29 s | 16, 6 and 14 s |

A launch of large pings is slow because each slice carries its whole meaning, so that a call holds four. Sharing that among a version's slices
would end this, and needs a new message between the operators.

**Tried and dropped:** `task delete` ends each slice again, which sends it to every node. Without that, 200 ended slices of 1,000 counters took 5.3,
6.5 and 5.2 s, against 6.1, 7.1 and 6.0 s, in turns at a load of about 130. Unchanged commands varied by more than that in the same runs.
