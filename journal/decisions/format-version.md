# A format version for the cluster

## The problem
In 0.1.0 a node that met an unknown command reported a failing disk, and `postcard` ignored bytes after the last known field, so a
field appended to a command would have made replicas diverge in silence. Both were found by reading. Almost every fix after the
release needs a new command, so this had to come first.

## When a group switches
The first idea was an explicit entry that every proposer waits for. That needs each node to know each group's version as well as
the cluster's, and leaves a race in which a new command arrives just before the entry. Instead, **any** command of the new version
switches the group. It is safe because no node sends one before its metadata says that control has raised the version, and that check is
in one place, `Node::encode`. `Switch` exists only for groups that would otherwise get no new command.

## Writing the old checkpoint layout
A node may go back until the version is raised, so a group that has not switched must save what 0.1.0 can load. Three ways were
considered, and only the last was built:

| Option | Why not |
|---|---|
| Keep the released machines whole, beside the new ones | Two copies of all logic, and two drivers for the lanes. |
| A wrapper for new fields that encodes as nothing under a thread-local version | Least code, but only for added fields. The lanes' queues change shape, and the encoding would depend on hidden state. |
| Frozen copies of the released layouts, with conversions both ways | Chosen. The live types are free, and the copies can go one release later, apart from reading. |

The cluster metadata needed more, because it is how a node learns of the raise: it must be asked for in the same way before and after. Version
1's metadata begins with a number that is never zero, so later layouts begin with a zero.

## Holding the version back
The hold cannot be a command, since no new command may be written before the raise. It cannot be a key in `node.toml` either, since
0.1.0 refuses unknown keys, and going back is the whole point. So it is an environment variable, which 0.1.0 ignores.

Marking takes two rounds. With one, the first upgraded node would be marked while others still ran 0.1.0, and could not go back. A
node that is downgraded between the rounds, which are milliseconds apart, leaves the others marked but the version unraised.

## How it is checked
A schema snapshot (as `serde-reflection` makes) was the first plan for pinning the released layouts. It would show that a type had
changed, but not that an old command had changed its meaning. A transcript of the released machines shows both: 32 groups from the
release's own simulator, picked greedily to cover 129 distinct pairs of request and kind of reply, replayed byte for byte.

The rolling test builds the release from git. Its first run, at 1,000 reports a second, had exact totals for 71,628 reports through
20 restarts, two emptied disks, and a raise with open jobs.
