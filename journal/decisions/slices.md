# Slices and versions

## The problem

A product wants each metric by channel and country. With the hidden `by`, a report grows with the number of groups, and 4 channels by 200
countries passed the limit of 10,000 totals. Those labels need not be secret. A task for each combination keeps a report small, but by hand that is
800 entries, 800 files and 800 results.

## Where a slice's labels are kept

| Option | For | Against |
|---|---|---|
| A new member of `TaskOptions` | It cannot be mistaken for anything else. | A new stored layout, and a Helper of 0.7.0 could take no slice. Names must differ anyway, since control finds a launched task by its name. |
| **In the task's name,** as `daily::version=2,channel=beta` | The ID already covers the name, so it binds a slice's own labels and no others. Alarms, logs and the audit name the slice with no change. | An existing name could have that form. |

The name won. The form is strict, with `::`, sorted keys and exact escapes, so that `net::dns` and `load:os=linux` stay whole names. It has no
braces, brackets or quotes, which a shell would change. Version 1 is left out, so writing `version = 1` on a running task changes nothing.

## The public file

Listing 800 IDs would make a client trust or derive them, at a millisecond each. The file lists five-byte salts, and has 39 KB at this size. A client
derives one ID. An outbox finds the queues of a device's earlier labels by the salt inside each folder's name, and derives only those.

A file with one ID shows an edit, since the ID no longer fits. With salts alone, an edit gives IDs that no operator has, and each report would be
refused. So the file has a checksum. It guards against accidents only: the derived ID is what binds the parameters.

A first plan listed only the task file's slices. A collector could then not have fetched what a dropped label still held, so the file keeps every
slice that the Leader has. It also says when later slices were added, or a follower would skip their first buckets.

## The limits

- **Open sums.** Control keeps a count and a size for each version's slices in an index, so a launch costs one lookup. Summing the siblings at each
  launch would be 320,000 steps in the log for 800. The limit is for one version: over all versions, an old one that cannot be ended yet would bar
  the next.
- **The default age does not shrink.** For one task it shrinks to fit. For slices it would then change with each new label, and an age never changes.
- **A trial keeps nothing between requests,** which hold 500 tasks. A Helper that allows 550 would have passed 500 and then 100 in the trial, and
  refused halfway through the launch. Each launch therefore says how many slices there are to be. The log still counts for itself.

## Collecting

One `collect` waits for a short batch for ever, and a rare slice may never fill. So with slices it names the short ones and exits with 1, unless it has
a `--timeout`. Each slice has a future of its own, and they take turns for 64 polls. A pool of 64 slices was turned down, since 64 stuck ones would hold up
the rest. `--follow` keeps all positions in its one file, so its record and its recovery after a kill are unchanged.

## Four faults that a review found

The review was model-made. Each fault came from treating a slice as a task that stands alone, and each has a case.

| Case | Cause | Fix | Turned down |
|---|---|---|---|
| `retry-after-a-new-label-counts-twice` | Tickets were filed by task ID, and a new label sent the retry to another slice: 100 lines gave 200. | Slices share a folder of tickets. A ticket notes the labels as given, and keeps its slice. | Refusing beside any slice's failed upload, which would stop a loop over countries. |
| `skip-for-one-slice-drops-the-others` | `--skip-to` moved every slice, and short ones are always behind: 19 reports gave 10. | `--skip-for` names the slices, and is required if there are several. | Advising `--public-by`, after which `--follow` would leave the others unfollowed. |
| `follower-skips-a-new-slices-late-reports` | A new slice was followed from a bucket before it was added, whatever the lag. | It starts `max_report_age` earlier, which the public file now gives. That costs a poll for each empty bucket, once. | A first fix started the lag earlier, and no later than the foremost other slice. It still skipped older reports (`--ahead --no-lag`). One batch for all the earlier buckets would take one poll, but would merge hours that are full. |
| `follower-drops-a-slice-for-good` | One refusal ended a slice's part in a follower that ran on. | It is asked again. The follower exits once no slice is left that answers. | Exiting at once, by which one deleted slice would stop all. |

## Times

4 channels by 200 countries, of which 600 slices were full. A debug build, six nodes on one machine of 32 cores with a load of 50 to 65. Two runs.

| Step | First | Second |
|---|--:|--:|
| `task apply --dry-run` | 2.9 s | 1.5 s |
| `task apply` | 7.0 s | 5.5 s |
| The same again | 1.8 s | 1.6 s |
| The CPU of a whole `upload` of three values, with 800 slices | 77 ms | 47 ms |
| The same with 4 slices | 53 ms | 57 ms |
| `collect` of one day | 6.4 s | 5.7 s |
| `collect --all --once` of those results again | 2.8 s | 2.0 s |
| `collect --follow` of them | 8.4 s | 15.7 s |
| `ledger` | 5.2 s | 5.3 s |
| `task pause` | 12 s | 34 s |
| `task end`: first with a call for each slice, then with one | 101 s | 0.5 s |

A follower that was killed twelve times on its way had each of the 600 results once, in its record and in its CSV.

A wrong guess: that 32 calls at once would make every command quick. Admin changes take turns, and each end waits for the lanes. A Leader's `task end`
now uses the one call of `--prune`. The other changes still take a call for each slice.
