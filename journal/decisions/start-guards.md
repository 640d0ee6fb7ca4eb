# A moved task's guards are in control's log

## The problem
In 0.3.0 [a start](task-starts.md) was meant to keep a moved task from releasing an hour that the earlier server had released. Running it showed
three ways around that, and reading for others of their kind found two more.

| Way | Cause |
|---|---|
| `key import` and `task accept` at once, 3 runs of 6 | Each node checked the other condition in its cache, and control checked nothing. |
| A `starts_at` 30 days back, in a file from the other operator | Control could not tell a file from its own operator's word. |
| `task import --expire-earlier` on a task of 0.2.0 exited with 0, and set no start | Without `starts_at` it was taken for a repeat. |
| A start is put off, and a node that has not heard takes reports from before it (by reading, then in the model) | The guard was a clock: "not begun, so no report exists". A cache can be stale for any length of time. |
| A Helper node that missed a repair encrypts a share to the old collector's key, for good (by reading, then in the simulator) | Jobs confirmed the task's settings, and shares did not. |

The guard also cost data. On a Helper with an imported key, `task accept` gives a start, and the 150 uploads that the Leader had acknowledged were all
rejected. Saying `--never-ran-elsewhere` afterwards was too late.

## What control now keeps
No command leaves a task with no start beside an imported key, and only a typed option gives a start before the next edge.

| Question | Chosen | Otherwise |
|---|---|---|
| Where is "never ran elsewhere" kept? | As a start at the epoch. That needs no new field, and 0.3.0 reads it rightly. | A flag, which was my first plan, needs a new layout and a rule for each pair of flag and start. |
| New commands for adding and for keys? | No: the old ones get the guard from format 4 on. | A node with a stale format could still send the old ones, so they needed it anyway. |
| What does `AddTask` do beside an imported key? | It is declined, and the node imports the task instead. | Control could set the start, but the command has no time, and the watermark can be hours behind after an outage. |
| A file's past `starts_at`, for a new task | It is ignored, and the command prints the start. Nothing is lost that `task start` cannot give back. | Refusing fails two operators who agreed on 14:00 and import at 14:05. |
| The same, with `--expire-earlier` | Refused. | Using the next edge would expire more than the operator meant. Using the file's time would end the alarm and leave the leak. |
| `--no-task-moved` | The node records that word for each task that it sees, and then imports the key. | A flag on the command would also cover a task that is accepted meanwhile. |
| Putting a start off | The earlier buckets expire, which control's `Finish` checks. An unused Helper instead makes stale nodes fail `FixTask`. | Always expiring is simpler, but a Janus Leader that asks for the whole day would lose it. Checking sums at release is again a check beside the log. |

## Holding the backlog
The Leader sets aside runs and jobs whose buckets all precede the Helper's start. I first meant to reuse the holds for "too early". Those last five seconds, so each held
job would be read again for a week, and three things went wrong on paper:

- 256 waiting jobs stop a task from making new ones, and a Leader makes that many before the Helper has accepted. So held work is taken out before the planner sees it.
- A lane lists only the first 512 runs of each urgency, so held runs hid all later ones. The later buckets are now listed as if a collector had asked for them.
- A run of late reports can span the start. Holding all of it would block hours that are sound, and bisecting it ends in jobs of one report. So it is sent, and the
  rejected part goes into a successor job, as for "too early". DAP-09 has no verdict for "not started", so a header says it. The header follows from the stored
  verdicts, and not from the start, which may have moved between two sends.

Once a start can move earlier, a rejection from a stale cache is wrong, so the Helper reads control first. Such a rejection also releases the report's ID, as "too early" does.

## The model
`state/tests/machines/moving.rs` sends operators' commands to the real control, late, in any order and from three stale caches, while nodes take reports by those caches.
It has 600 runs of 150 steps, and today's rules show no flaw. Those of 0.3.0 show these:

| Flaw | Runs |
|---|--:|
| Released again, with no start | 131 |
| Released again, since too early a start | 151 |
| Released again, from before the start | 46 |
| An acknowledged report is lost, with no option typed | 45 |
| `--expire-earlier` succeeds and gives no start | 53 |
| `--never-ran-elsewhere` succeeds and leaves the start | 168 |

Taking out one of today's four guards at a time fails it at seeds 5, 7, 7 and 31. The model's nodes are its own few lines, so the Leader's hold and the Helper's fresh reads are
tested in the simulator.

## Left as it is
- A Leader trusts that a salted ID with no start is its own proposal. At first it trusted any bound ID, as 0.3.0 did, but 0.2.0 could import one of its own unsalted IDs, or propose it twice.
- A start that a file set in the past under 0.3.0 looks like any other, so only the operator can find it.
- The Helper's policy and the test for look-alike names are still checked by the node. A task that races a change of policy counts as added before it, which the manual allows. Two
  look-alike names that are added at once can both pass, and two `task link` commands at once can undo each other. Neither releases or loses a report.
- Held reports keep their batch waiting, for up to `max_report_age` and a day. Releasing it without them would be the very loss that the hold prevents.
