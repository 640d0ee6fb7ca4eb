# A paused task stopped other uploads for good

Found by a model tester, on release 0.6.0.

**How it showed.** With slow checkpoints, a Leader stayed at its reserve, although a third of its room held nothing that
was needed.

**Cause.** The log between a replica's last usable checkpoint and the oldest pending report is dead, and nothing counted
it. Once it had taken the room, no upload came to make a move worth it.

**Fix.** A lane at its reserve asks each voter how much log it keeps in front of the backlog. If that is worth a
sixteenth of the backlog, it waits 5 s for a checkpoint and copies the backlog once. If that did not help, it waits
1.5 times as long. Before format 7 the leader goes by its own log alone.

**What was turned down, or remains.** [The earlier attempt](../../decisions/copying-a-backlog.md) copied without measuring, and so also
on a Leader that was simply full.

Measuring was not enough either: `a_full_leader_keeps_its_free_space…` then saw one disk lose 12 MB. So the copy is made
only if the oldest report's task is paused, or there are several partners. A lone partner's task that is stuck for another
reason gets none.

**Cost.** One more copy of the backlog in such a standstill.

**Test.** `tests/cases/tasks/paused-task-stops-the-others`.
