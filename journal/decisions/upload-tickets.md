# An upload is told whether it is a retry

## The problem
0.7.0 decided whether a command was a retry from its path, its file's name, how varied its lines were, the words of its time, the boot
ID and whether an earlier run's parent was alive. That took 661 lines, and each sharper guess had brought a new case. Run again on 0.7.0:

| Case | Result |
|---|---|
| `stopped-upload-swallows-a-later-batch` | A new batch passed for a retry: 50 of 90 confirmed lines counted. |
| `orphan-goes-unseen --wrapped` | A retry passed for a new batch: 150 lines counted as 300. |
| `upload-run-again --rate-limited` | After a proxy had delivered the lines and answered 429, it said "nothing was stored". |

A retry and a new batch can be the same bytes, from the same command, at the same second. Only the caller knows.

## Options

| Option | Verdict |
|---|---|
| Derive IDs from the measurements | Two devices that both send `1` count once, and the Leader can test guesses against an ID. |
| A key that the user types, as `--lines 1-@TIME-SEED` was | Other lines under the same key exit with 0 and count nothing. Removed. |
| A file that holds the seed, the time and a hash of the input | Chosen: `--ticket`. The hash refuses other lines. |
| Demand `--ticket` or `--new` of every run | It ends the last double count, but `upload TASK 850` would no longer work. Not built. |
| Keep the tickets of plain runs after a success, and refuse the same lines | The same harm for anyone who sends one value twice, and hashes of measurements stay on the disk unasked. Not built. |

So a plain run still makes a ticket, and deletes it on success. **One fault stays:** a plain run that succeeded unseen, and is run again
plainly, is a new upload. Every disk and server is then as after a success that was seen
([the argument](../bugs/upload/killed-upload-counts-twice.md)). `killed-upload-counts-twice --plain` and `orphaned-upload-counts-twice --late` show it.

## What the first design missed

| Situation | The trap | What is done |
|---|---|---|
| A plain run prints its ticket, succeeds unseen and deletes it. The retry names that path. | `--ticket` would make the file afresh, and count twice. | Such tickets have their own extension, and are never made by name. |
| The first run has a clock that is a year ahead, or meets an outage. | The ticket would hold a useless time for good. | Until a request may have been stored, a ticket says so, and the next run gives its own time. That is undone durably before the first request. |
| A retry reads a longer copy, or works out `--at "$(date +%s)"` again. | It is not "the same input". | A plain run is refused if its input begins with an unfinished upload's lines, whatever its name or time. |
| A count's upload was refused for good. | Every later input of a count begins like it, and would be refused for ever. | With no line known to be accepted and none left to send, it only stands in the way of the same lines and time. |
| Two runs share a ticket. | Both could send, since the IDs are the same, but neither could then know that nothing was stored. | The second waits for the lock, up to `--timeout`. |
| `--ticket` names the input, or `/dev/null`. | A file is spoilt, or nothing is remembered. | Only a regular file that is empty, or begins like a ticket, is taken. |
| The task's file changes. | Accepted lines would be skipped for another task. | The ID, draft, vdaf and precision must match. URLs may change. |
| 0.7.0's files name no task. | The same. | Their file names have a hash of it, which is checked. |

The hash lets a reader of the ticket test guesses, and a salt in the same file would not stop that. Any file that can refuse other input can.
So the ticket is private. The seed is no longer printed, and IDs follow from it and the line's number alone.

## What it costs
Equal plain uploads that overlap are now refused, where 0.7.0 let single events through. They need `--new`. The estimate was 120 new lines
for the 661. It took about 490 besides tests, most of them for the table above and for its messages.

## What a model tester then found
Each of the three counted lines twice, with exit status 0.

| Situation | Count | Fix |
|---|---|---|
| A script gets its `--ticket` between a failure and the retry, as the upgrade steps demand | 200 of 100 | A ticket that has not begun is checked like a plain run. |
| The refusal names a file of 0.7.0, whose upload then succeeds and deletes it | 200 of 100 | Names of that form are never made either. |
| The file is edited before a plain retry, or its last line was half written | 200 of 100 | The same file is refused whatever it holds, as in 0.7.0. |
| The file has grown, and the user does as the refusal says | 210 of 110 | The refusal names the `--lines` of the rest. So does a named ticket's, which had only said to take a new ticket. |

For the first, the plain advice, to use the old ticket in place of the new, is a trap: the script's next try has the new one again, and
nothing is unfinished by then. Moving the old file would lose the name that says which task 0.7.0's is for. Taking over its seed unasked
is the old guess. So the user links the two. The new ticket also notes that it was refused, since the other upload may succeed and vanish.

Dropping the path had been a mistake: it was a guess only where it made 0.7.0 resume, not where it made it ask. 0.7.0 forgot an upload
with no line left to send once its file had changed. That is asked about too now, since the script saw a failure.
Corrected lines from a pipe or another file share nothing with the first run but the task. Only refusing every plain upload beside any
unfinished one would catch them. That is [what is done now](#corrected-lines-and-added-ones).

**Finished tickets piled up.** One of `upload`'s own is kept once a user has named it, and every plain run opened them all.
`upload-killed-as-it-ends` never ended for that: each kill at the nth `close` left a ticket, which added a `close` to the next run.
It was stopped at 1,379. Such a ticket is now renamed when it finishes, and is still found under its old path.

## A second model tester's finds

- An upload whose every line was refused as too late stopped guarding its file, though its first try may have counted. A grown file then
  counted 110 lines 210 times. The same file is now refused in that state too.
- The advice to send the added lines went by their numbers alone. With ten lines added at the top, ten counted twice and ten never. It is now
  given only while the old lines are still in their places.
- The refusal did not know that its advice had been followed, and corrected lines from a pipe counted twice. See below.
- **Open:** one forgotten upload refuses every later ticket whose lines begin alike, until `--new` is given. See below.
- **Open:** a quota that begins in mid-flush costs an outbox a whole round, 53 of 300 values in the test. They may have been delivered, so
  sending them anew could count twice. (`burst-limit-costs-an-outbox-its-queue`)

## Corrected lines, and added ones

**Corrected lines** from a pipe or another file counted 200 times for 100. Every test of likeness is a guess here, since a correction can
change any line. So a plain run is now refused beside any upload of its task that has failed, whatever it holds. The price is that a script
with neither option stops at its first failure, and must add `--new`. A count's script already did, since all its inputs begin alike.

Two kinds of upload keep the narrower test. Nobody corrects one that is still running, and uploads side by side are common. And one whose
every line was refused as too late can never finish: one mistyped `--at` would refuse all later uploads, and
`refused-file-blocks-every-longer-one` was reported as a bug for less. It now also holds up a pipe if it read one. **What stays** is a changed
file of another name, sent against the message's "never send them anew". That is the very command of the case just named, so one of the
two must fail. (`advice-for-the-rest-counts-twice --closed --copied`)

**That exception was then taken out.** A later file of a count and a longer copy of the refused one do look alike, and the exception chose
the silent error: 100 lines counted twice. Its only gain was that a plain job went on after a late upload, and such a job already stops at any
other failure. So an upload that was too late now holds up plain runs as any failed one does. The refusal names the ticket to delete, which
ends it for good. `refused-file-blocks-every-longer-one` now demands that refusal, follows it, and then demands every later file as before.

**Added lines** were named again by a second refusal, and counted twice.

| Option | Verdict |
|---|---|
| Note the added range in the old ticket | The run that sends it cannot find a ticket that the user has named, and the old upload may hold the lock. |
| Note what was advised | Advice that was printed may not have been followed, as in a loop of retries. |
| Let a ticket take a longer input | A count's next batch would pass for growth, and the added lines would get the old time. |
| Advise a ticket for the addition, named after the old one | Chosen. The next refusal reads it, and following the same advice twice is safe too. |

**A new ticket without `--new` stays refused** beside an upload that it resembles. `old-failure-refuses-every-ticket --same-file` and
`new-ticket-repeats-an-unfinished-upload` give the command the same facts: an unfinished plain upload, a ticket that does not exist, and
its file. One must be sent and the other must not. Refusing only equal lines would pass the first, and would count a grown or corrected
retry twice. So the user says it, and the manual's command now has `--new`.

## Every run is told
Everything above guesses, for a run with neither option, from the tickets that failures have left. A success leaves none. So a retry of a
run that succeeded unseen counted twice (150 became 300), and one old failure could get every later ticket refused. Fifteen cases had
each added a rule to the comparison.

| Option | Verdict |
|---|---|
| Keep a record of each success | Equal lines are usual: a count's lines are all `1`. It would refuse new events, or need one more guess. |
| Derive report IDs from the input | Equal batches would count once, and IDs would depend on measurements. |
| Refuse a run that has neither `--ticket` nor `--new` | Chosen. Nothing is compared, and about 500 lines go. |

**What it costs.** `upload TASK 850` needs `--new`, so a script that names neither option stops, with a message, until it does. A script that gets its
tickets between a failure and that batch's retry is no longer stopped: the upgrade step says to finish such uploads first. A ticket that
0.8.0 has refused for that reason stays refused. The advice for a grown file names only the old lines.

The cases of the comparison went with it. `killed-upload-counts-twice --plain`, `orphaned-upload-counts-twice --late` and
`old-failure-refuses-every-ticket` were expected to fail, and now pass.
