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
The time is in that word too, since [a review](reading-format-4.md) found that the same lines counted again in another hour once the first was collected.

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
