# A resumed upload sends the same report IDs

## The problem
With the Leader killed during `upload --input`, 3,424 of 300,000 lines were "unknown". They could not be sent again, since a new report could count twice, so after
resuming only 297,004 counted. An upload that was itself killed left lines unknown too.

| Option | Why not |
|---|---|
| Save the unknown lines' sealed bytes when the upload stops | It does nothing for SIGKILL, and needs a file, a place for it and a second way to send. |
| Write every chunk's bytes ahead | It covers SIGKILL, but writes the whole upload to disk. |
| Derive each ID from a random seed and the line's number | Chosen. The operators already count an ID once, so a line can be sealed afresh and sent again. |

No report is saved, and the list of unknown lines is gone: they are simply among those that are left. The two reports of a line share an ID, and no other randomness.
The measurement is not hashed into the ID, although that would catch an edited file: whoever had the seed and an ID could then try every value.

The seed is part of `--lines`, and not an option of its own. The printed lines now include some that may be stored, so copying them without the seed would count those twice.
The time is in that word too, since [a review](../archive/reading-format-4.md) found that the same lines counted again in another hour once the first was collected.

The test stops 50,000 lines with SIGINT, SIGTERM, SIGKILL and the death of the whole Leader, and demands exact totals. Before, it allowed a tenth to be missing.

## The seed is saved
Cron and systemd run the same command again, and read no advice. A model tester so had 100 lines count as 200. The upload therefore saves its seed, its time and a hash
of its measurements until it has succeeded, in a private file. The printed options stay, for a container whose files die with it.

| Option | Verdict |
|---|---|
| Derive the seed from the input, and save nothing | Two machines with equal inputs would count as one, and the IDs would tell the measurements. |
| Save it beside the input | A pipe has no place, and logs are often read-only. |
| Refuse any other input while a task has an unfinished upload | One failure would stop a program that uploads each event. Only a file's path says that two runs are the same job, so only there is other input refused. |
| Resume equal arguments in a later bucket | After an outage, new events would take the failed ones' time. |
| Warn if the state cannot be saved | Nobody reads that either. It is refused. |

An upload costs four syncs before its first request, and one after its last.

## The last step
The same command is a retry after a failure and a new upload after a success, so the state must go just when the exit status becomes 0. A sync, a
folder's removal and the runtime's shutdown used to lie between the two, and any signal there made the retry count twice.

| Option | Verdict |
|---|---|
| Keep the state after a success, and refuse the same lines for a while | It breaks programs that upload one value twice on purpose. |
| A second process that watches the exit status | A container's end kills it too. |
| A mark in a mapped page, in place of the deletion | It is a few microseconds closer, but leaves a hash of the measurements on disk. |
| Sync first, ignore the signals that can be ignored, delete, and `_exit` | Chosen. Only SIGKILL within those two calls is left. |

A loss of power can undo that deletion. So the last state holds the boot ID, and a later boot refuses the same lines until it is told which they are.

## Finer points, as of format 6

Times are RFC 3339 (`2027-01-05T14:00:00Z`), a date and time in UTC (`"2027-01-05 14:00"`), Unix seconds, `"3h ago"` or
`now`. A zone's name, as in `2027-01-05T09:00[America/Bogota]`, is refused unless its offset is there too. So is what could
be a range, such as `2027-01-05T09:00-10:00`, and a number of under ten digits other than 0. A time with a negative offset needs its seconds.

`--input` takes one measurement a line, with no heading. A file of any size is streamed, while `-`, standard input, is
held in memory. Commas, semicolons, tabs or spaces separate a vector's entries. Every line is checked before any is
sent, and a number with two readings, such as `1.200` or `"1,200"`, is refused. The command exits with 0 only if every
report was accepted.

A line is at most 1 MB. Only the bytes that were checked are sent: if the file is cut short or rewritten meanwhile, the
upload stops there, and lines that are added to it are left out.

| After a failure, the next upload has | From the same file | From a pipe | As arguments |
|---|---|---|---|
| The same measurements and bucket | resumes | resumes | resumes |
| The same measurements and `--at`, such as `now`, in a later bucket | resumes | resumes | is new |
| More lines after the same ones, in the same bucket | resumes | resumes | is new |
| More lines and the same `--at`, in a later bucket | is refused | is refused | is new |
| Other measurements, or another `--at` | is refused while the first has lines left | is new | is new |

A refusal says how to finish the earlier upload, or give it up. One from a pipe or from arguments is forgotten 30 days after its last run. A resumed
upload leaves out the lines that it knows were accepted, and calls every line that fails `unknown`, since an earlier run may have stored it.

A try has 15 s. Under DAP-18 a request holds up to 512 KB, and fewer reports after a failure, so it gets through a slow link or a
proxy's limit on size. A size that has got through is kept, unless it fails six times in a row or for 10 s. If a request gets through at a
size that has just failed, the size returns to up to four times the largest that has got through. Without a relay, it then stays below any
that got 413, and a 429, a 503 or a failure to connect always leaves the size as it is.
A single large report gets longer after each timeout. `upload` sends up to eight requests at once, and fewer on
a slow link. It takes one `--input`, and a second `--at` or `--lines` only to resume.
