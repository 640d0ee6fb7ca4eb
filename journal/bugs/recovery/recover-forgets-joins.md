# `recover` on control shut out the nodes that had joined since

**Found by** a model tester of the halt for presumed losses.

**How it showed.** `recover` presumed a node lost, two nodes joined, and the groups grew onto them. The presumed node came back with more, and the operator
went on from it, as `status` advised. The new nodes were shut out, and the groups that had not halted lost their majority.

**Cause.** Control went back to before the joins, and only its log said who the members were. The same held for any `recover` on a voter that lagged.
The next node to join also got a forgotten one's ID.

**Fix.** From format 5, each node's directory holds the members' names, zones and addresses beside their keys. `recover` already looks for the newest directory.
It writes that one's members into control's log (`KeepMembers`), so control takes them in before it does anything else. It adds those whose IDs it has never given out.
It takes a new key for a known member only if that member answered `recover`, since the directory may also be older than control's log.

| Also weighed | Why not |
|---|---|
| Asking running nodes for their cached metadata | A node that has restarted while control was down has none. |
| Reading the node's live directory when the era begins | Control's first change may already have replaced it. |
| Refusing to take control back | The operator could then never keep the returned node's tasks and results. |

**Two gaps,** found by a model tester of that fix:

- The nodes were kept, but not the lanes of a triple that they had made. The cluster looked whole, and an hour was released without those lanes' reports, or was withheld. The directory
  now also lists the lanes that serve, and control takes in any that it does not know to serve. They stay on their nodes if those can be a triple, and otherwise move to control's.
  The tester's script still failed then, since light traffic goes to one lane that changes each 10 s, and its reports had gone to the lost disks. With the upload timed
  for a new lane, it failed 2 runs of 2 without this and passed 4 of 4 with it.
- A node that had been removed came back beside a new one of its name, and `member remove` took both. Control now removes a member that the directory shows to be removed. If groups are still placed
  on it, it stays, and on a clash is renamed, as in `l3-was-3`.

**Five more,** found by a model reading the code, and the first by a model tester too. At first `recover` left the members in a file, which control's leader read and proposed.

| Gap | Fix |
|---|---|
| If the file could not be read, control went on without the lanes. So it did if another node took the lead first, and a seal could also come first. | The file is gone, and the command is the forced log's last entry. |
| A log from before the raise to format 5 waited for that raise, and sealed meanwhile. | The command makes that raise itself. Only a cluster that has reached format 5 has a roster, so no node that runs 0.4.0 meets it. |
| Forcing commits a seal that may never have been committed, and which names none of the kept lanes. | They are added to every batch that has no result. |
| Shards that control last saw being founded were scrapped as stalled, and so deleted with their IDs and sums. | The roster lists the shards too. |
| A shard that had moved passed for settled where it had been, so `member remove` could take its real voters. | A group that the roster has elsewhere counts as moving, until its leader says otherwise. |

The damaged file and the log from before the raise were shown on real processes, where the hour was withheld, and is now whole. The other gaps were shown only on control's state machine, and the two races not at all.

At first the command was applied at format 4 and left the format alone. A model tester then showed that such a control halts for good, as it could have before: a node that has run throughout
still sends commands of format 5, such as a note of a key's use, and one was committed before the raise. Test: `a_control_that_was_recovered_from_before_format_5_takes_commands_of_that_format_at_once`.

**What it does not do.** Control still forgets whatever else it had decided, as `recover` warns, such as drains and some removals.
If both histories gave one ID to different nodes, the one that control knows keeps it.

Nor does it keep a triple that only stopped nodes know of. The recovered node's files, and all that it hears, are then the same as if that triple had never joined.
By script, such nodes were shut out when they started, and `status` was healthy. That is why the manual has every other node running. The case
`recover-keeps-new-lanes --stopped` is expected to fail.

**Tried, and sound.** After `recover` on a voter that had missed the move of two shards, 100 replayed reports were all counted as duplicates. On a node that had been removed, `recover` left every group alone.

**Cost.** About 140 bytes for each member in the directory, which any holder of a node's certificate can read.

**Tests.** The case `remedy-after-a-join`, which failed before, `recover-keeps-new-lanes`, which failed while it still had the file to damage, and the tests in `placement::tests` that begin `a_control_that_was_recovered`. By script, the
first case also passed with a second triple, and with a power cut before the second `recover`.
