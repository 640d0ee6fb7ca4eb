# The Helper hands a task over

## The problem

In 0.7.0 the Helper worked out for itself which Leader owned a bucket. A Leader took a task over by naming a start, or by being the
first to show a newer token, and a restored Helper believed a Leader that claimed a move which it had forgotten. Five cases showed
those guesses wrong: two after a Helper's restore, a move to other software, a start that was moved back, and a move during an outage.
Each ended in rejected uploads or a withheld batch. Earlier fixes had each sharpened one guess, and left a sibling.

## What was built

The Helper's operator says that a task moves. Control keeps one list for the task: from which edge, which tokens, and which Leader has
claimed them. A job counts only in its sender's buckets. The moves of formats 6 and 7 are read as such a list, so the drivers have one
mechanism, and the old commands remain only for replay.

## Options

These were weighed by reading, and only the chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| What fences the earlier Leader's jobs? | A counter, a fence in every shard, or an edge that lies ahead | The edge. A restore sets a counter back. No report counts over five minutes early, so no job under way can cross an edge six minutes ahead. |
| When is the edge fixed? | By the command, or by the earlier Leader's answer | By the answer. The first design had only the command. A Leader that is cut off would then acknowledge uploads past the edge, and lose them. It takes no upload past the end that it knows, so one answer is enough, however late. |
| How does a backup come to hold it? | The command keeps the token back, or the Helper refuses it | The Helper refuses it. A command that is killed or repeated can then do no harm. |
| What stops a second Leader with a used token? | That the task has counted reports, or the first Leader's ID | The ID, kept once for each partner. Counts miss two Leaders that import before any report, and would refuse a Leader that has forgotten its confirmation. They still decide where no ID is known, as with other software. |
| What stops too early a start? | Refusing the Leader, or telling it the edge | Telling it. A Leader of 0.7.0 already heeds a Helper's later start. A newer one also refuses a `task start` before the edge. |
| Tasks under an agreement | A token for the one task, one more token for the agreement, or refusing | Refusing. A task's own token could not be rotated or revoked with the agreement's, and the agreement's would give the new Leader every other task. |

## Wrong guesses

- That any token of an ownership may claim it. A restore can be followed by one rotated token for both Leaders, and the earlier one
  would then take the task if it spoke first. A Leader that knows its end now needs the hand-over's own token.
  (`restored-helper-hears-old-leader-first --one-token`)
- That the first Leader of a move of format 7 needs no ID. One that had come back would have lost its first buckets. Its ID is now
  read from the record of its return.
- That a restored Helper still knows its latest backup. It forgets that, so the token waited for a backup that it had come from, and a
  returned Leader's 150 waiting reports were rejected. `restored-helper-rejects-a-returned-leaders-backlog` showed it.
- That a Leader which knows of an end has left the task. The end may be the task's own. Such a Leader was never given its claim, so a
  returned one lost 150 reports, and an upgraded one could not be asked to hand over. It now says which kind its end is.
  (`ending-task-loses-a-returned-leaders-backlog`, `ending-task-cannot-be-handed-over`)
- That a Leader which knows of no end is the one that was handed the task. One that was down during the move took it with a rotated token.
  Its start would tell the two apart, but a Leader whose move was called off has no new start. So a Leader keeps the edge of the hand-over
  that it has claimed, and names it. (`rotated-token-gives-an-unaware-leader-the-task`)
- That only jobs need the fence. A batch that reached past the edge closed the new Leader's buckets, and 130 uploads were rejected. The
  Helper now refuses it, as it would once one of those had counted. (`earlier-leader-closes-its-successors-buckets`)

## What it costs

- A move needs the Helper's operator, and waits six minutes and the rest of a bucket. If the earlier Leader is gone, uploads are refused
  for that long, where 0.7.0 waited only for the bucket.
- A task under an agreement can no longer be taken over by importing it elsewhere.
- [A backup from before the hand-over](bug-older-backup-locks-a-new-leader-out.md) locks the new Leader out until the task is handed over again.
- The metadata holds eight bytes and a key for each of a Helper's partners.

**Open, and caused by refusing a batch that crosses the edge.** A follower that stopped before the edge is now refused for each of the earlier
Leader's buckets, and not only for those that hold reports. Each refusal must last before the follower hears of it, so it passed six buckets in
130 s, of 18. Nothing is lost. The refusal stays, since without it acknowledged uploads were rejected. The new Leader could name the edge in its
first refusal, which was not tried. `follower-stops-at-a-move` passed before, and is now expected to fail.
