# One agreement, and one exchange for each partner

Each task took a secret file and an operator at both ends. Each was also asked about every ten seconds for ever, and any
task's start or end made every Leader ask about all of its tasks again. A Helper refused a second customer's `page-load`
for its name.

## Who adds a task first

| Option | Why or why not |
|---|---|
| The Leader adds it, and a background loop offers it | Not built. A refused task would hold its name at the Leader until someone withdrew it. |
| The command asks the Helper, and then adds it | Built. A refusal leaves nothing at the Leader. A run that dies in between leaves a task at the Helper alone. |

The second needs a repeat to make the same task. Random IDs would have needed a staged file for each task, as
`task propose` has. Instead the ID's salt is a MAC of the parameters under the agreement's secret, and the verify key a
MAC of the ID. The Helper derives both itself, so a Leader cannot name another's ID, and every verify key is fixed before
its task has a report. The price is that a task which has ended can come back only under another name.

The salt has 40 bits. A Leader that chose its secret to match a task that it had seen would also need the Helper's
operator to accept an agreement with the victim's URL, and the Helper to have forgotten that task.

Control applies the limits as it applies the entry, so two racing requests cannot pass one. Ended tasks do not count
towards `--max-tasks`, or replacing a set of experiments would need twice the limit. A second limit on all tasks keeps a
partner from filling the Helper by launching and retiring.

## The exchange

One request a second asks what has changed since a revision of that partner's tasks. The Leader then asks for the status of
whatever changed at either end, 500 tasks to a request, with the messages and the rules of the older exchange. A new leader
of control asks about every task once. Sending only the changes that matter would save a few hundred bytes for each sealed
batch, and was not worth a second list of the fields that do.

In the simulator, 600 idle tasks cost 108 requests of 114 bytes in 100 s. At one question for each task in ten seconds they
would have cost 6,000. Tasks without an agreement keep the older exchange: they have no key in common, and 0.5.0 knows no
other.

As a check, the whole simulator suite was run once with every task moved under an agreement. 362 of 421 tests passed. 53 of
the others declare the Helper to run other software, which an agreement refuses. Five assume the older requests, or a
partner for each task, and one was failing already. This showed one loss of coverage: under an agreement, no alarm says that
only the Helper's `hpke_config` is unreachable.

## Sharing a Helper

The compute threads and the memory for bodies are queues. Each partner now has a few places in each, and waits outside for
one. That gives turns in rotation without a scheduler, and a partner that is alone still fills the node.

A quota could have been split evenly among the nodes. But a Leader with one address then gets a third of it, so one node
keeps each partner's token bucket. That costs a call for each job, and only for partners with a quota.

Usage is read from the ledger, and not counted a second time. So it survives what the ledger survives, but goes by the
reports' timestamps, and not by when the work was done.

## Throttling a Leader's bulk uploads

With 1,000 tasks of a suspended partner, the Leader throttled bulk uploads though no job finished. A run of 500,000 reports
took 105 s, and its slowest upload 87 s. The fleet gives up after 120 s, which probably explains an earlier run that left
8,201 reports unacknowledged. The ledger showed the cause: 577,000 stored and 74,800 duplicates, which the busy nodes had
written to a second lane. A job of mere copies ends without the Helper. Each such job marked the node as behind, and earned
little credit. Now only a job with verdicts marks it, and each agreement has its own bucket.

## Sharing a Leader's memory for jobs

That memory was shared by task. In the simulator, with 1 MB of it, a hanging Helper's 100 tasks delayed another partner's report by 94 s.
Turns alone, as at the Helper, would still cost a timeout, since a job keeps its memory until then. Fixed equal parts would starve one busy
partner among many idle ones. So a partner may hold three quarters of what the others leave, and all if no other has an open task. Tasks
without an agreement are grouped by their Helper's host, since each has a partner record of its own.

Each partner has its own round robin of tasks. In a common one, another partner's turn would keep moving the place past the tasks that
had found their share full. The price is that partners no longer read a block of the log together when several drain a backlog. That cost,
and that of the quarter which a busy partner leaves to an idle one, have not been measured.

## Figures

These are from the dev profile on a busy machine, with three nodes on each side.

Launching 200 tasks and retiring 200 took 2.1, 1.8 and 2.2 s.

One Helper served 200 partners from three Leaders, 199 of them with a task named `page-load`, and each of those totals was
exact. Idle, it took under 0.1 cores. With its nodes held to one core, uploading ten reports and collecting them took 2.6 to
5.0 s. While the other partner drained a backlog of 500,000 reports over 1,000 tasks, which filled that core, it took 4.6 to
6.4 s. A second run, with 50 partners, gave 2.7 to 4.6 s and 4.6 to 7.4 s. Each flood lasted only about 12 s, and neither
was compared with a build that has no turns.

The first such run failed: six `task apply` at once starved one of them, since each moved the admin revision three times.
Judging a file is now a read.
