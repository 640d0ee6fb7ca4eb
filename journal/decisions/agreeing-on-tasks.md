# Binding a DAP-09 task's parameters
**The problem.** A DAP-09 report is bound to its task's ID alone. A Leader told clients a minimum of 10,000 and the Helper 100, and a batch of
100 was released. Making the ID a hash of the parameters fixes that only if a client can tell which IDs to check, since the tasks
of 0.1.0 and of other servers have random ones.

| Where the flag lives | Against |
|---|---|
| A field of the task's public file | The Leader writes that file, and leaves the field out. |
| A report extension, or a field of the task's configuration, as versions of the taskprov draft have it | Firefox sends no extension, and DAP-09 binds no configuration. |
| Nowhere: clients refuse every ID that is not the hash | Every existing and imported task stops working. |
| The client asks the Helper for the parameters | Not DAP, and no use to a client with pinned keys, or before the Helper has accepted the task |
| The first bytes of the ID | It shortens the hash. |

**Chosen:** the last, with 6 bytes of marker and 26 of SHA-256. The ID is the one thing that the client and the Helper are sure to share, so the
flag cannot be shown to one and hidden from the other. A Leader can still choose an ID without it, so the Helper refuses such a DAP-09 offer
by default. That includes honest offers from 0.1.0, which look the same. The offer's format is unchanged, so a Helper that runs 0.1.0 takes new offers.
Both directions were run against the released binary, under both drafts, with exact totals.

The ID has no salt, as in taskprov. Salt would have come out of the hash's 26 bytes, and a task's name is already unique in its cluster.

# The Helper's policy
`local up` has to take any task. Loosening its Helper's stored policy would do that, but then the clusters on which people try the product would
accept what a real one refuses. So the call that adds a task can waive the policy, and only `local up` does. That gives nothing to anyone who lacks the
admin token, which can change the policy anyway.

`--floor 10` worked in 0.1.0, and still does. It replaces the default minimum, but not one that an operator has set.

# Commands that race
Writing each file only if it does not exist would settle two proposals without a lock. But the loser of a race at the cluster could then not
tell whether its files were safe to change, since a second command might be using them. So commands lock their folder, with a lock that dies with the process.

The worst race was not the reported one. `member list` and `task accept` add addresses to the profile, and wrote back the token that they
had read at their start. Beside `key rotate-admin`, that would restore a token that lapses an hour later.

## Finer points, as of format 6

| Who | Command | Does |
|---|---|---|
| Collector | `key new-collector collector.json` | Makes the collector's private key and token, and `collector.pub.json` for the Leader. It needs no cluster. |
| Leader | `task propose FILE --helper-url URL --collector-key PUB [--helper-ca PEM] [--out DIR]` | Draws each task's verify key and token, adds the task, and writes its files. Running it again in the same folder changes nothing, and is refused with another collector's token, `--helper-ca` or `--helper-address` than the task has now. If the folder's offer is one that the cluster does not hold, its files are set aside and a new task is proposed. A name whose files would be another task's, as with `a>1` and `a<1`, needs another `--out`. |
| Helper | `task review OFFER...` | Prints the parameters, the fingerprint and a hash of the collector's key. |
| Helper | `task accept OFFER... [--floor N]` | Adds the task, unless it is outside the Helper's [policy](../../docs/guides/tasks.md#the-helpers-policy), its [ID](../../docs/reference/extensions.md#task-ids) does not fit it, or it names another Helper URL. Running it again changes nothing, and is refused if the offer's token is not the newest. |
| Leader | `task check TASK` | Tests each of the Helper's addresses. |

| File | Goes to | Note |
|---|---|---|
| `NAME.offer.json` | the Helper alone | A client that learns the verify key in it can get invalid measurements counted. |
| `NAME.task.json` | clients and the collector | See [clients](../../docs/guides/clients.md). |
| `NAME.collector.json` | the collector alone | It puts the collector's private key [on the Leader's machine](../../docs/concepts/threat-model.md#privacy). So `propose` writes it, in place of asking for `--collector-key`, only in a trial where both operators' URLs are on loopback. If this file exists beforehand, `propose` uses it. |

`--floor N` on `task accept` or `task import` replaces the default minimum for that command. It cannot go below a
minimum that has been set with `task policy`. `local up` waives the policy for its own tasks.
