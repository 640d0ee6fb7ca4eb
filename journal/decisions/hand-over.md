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
- [A backup from before the hand-over](../bugs/restore/older-backup-locks-a-new-leader-out.md) locks the new Leader out until the task is handed over again.
- The metadata holds eight bytes and a key for each of a Helper's partners.

## Later fixes

- **A follower crawled to the edge.** Refusing a batch that crosses the edge meant one refusal for each of the earlier Leader's buckets, and each
  must last 20 s before the follower hears of it: it passed six of 18 buckets in 130 s. The new Leader now names the edge in its first refusal. One
  that has had the task before does not, since results of its own may lie in between. (`follower-stops-at-a-move`)
- **A batch that was collected early** had closed buckets past the edge, and the new Leader's uploads for them were rejected. Control puts the edge
  off past the last released batch, both at the command and at the answer. (`early-batch-outlasts-a-hand-over`)
- **A first Leader of other software** was passed over when a batch reached back, because format 7 took any start for a move. An ownership now says
  whether a hand-over made it.
- **A node of the earlier Leader that could not read its control** went on acknowledging uploads past the edge, since 30 s were taken to be enough
  for it to hear. The Leader now asks each of its nodes before it answers, so one that is down holds a hand-over up until it is back or removed. Two
  other ways were weighed by reading. A node could refuse uploads once its metadata is six minutes old, but uploads must outlast an outage of control.
  Lanes could close the later buckets, but a closed bucket never opens again, and a task can come back.
  (`a_hand_over_waits_for_a_node_of_the_earlier_leader_that_cannot_read_its_control`)
- **A second cluster under one agreement,** as after `partner propose --bring-back`, was refused a task in use only until it had launched a new one,
  since the Helper kept one Leader for the whole agreement. The tasks in use now stay with the Leader that is displaced. Found by reading.
- **Two messages** named the wrong cause. (`called-off-move-misleads`)

**Two Leaders on a task with no counted report.** Under an agreement the Helper kept one Leader for all tasks, so it could not tell a task that the
first cluster was confirmed for from one that the second had just launched. Fencing at the first job would come too late, since both have acknowledged
uploads by then. (`second-leader-takes-an-unused-task`)

| Where a claim is kept | Verdict |
|---|---|
| In each task's record | A new layout for every row, and one more change to each task that is launched |
| A map by task in the metadata's head | The head goes whole with every page of the feed: 1.2 MB at 100,000 tasks. |
| **The last key that the Leader has claimed** | Chosen. Keys count up, so a claim takes four more bytes for each partner, and one command for each status exchange that has new tasks. |

A claim also takes earlier tasks that nobody has been confirmed for. If two clusters launch under one agreement at the same moment, one can thus be
refused a task of its own, for which it has acknowledged nothing.

**Still open at format 7.** The Helper has nowhere to keep a claim. Its timeline does name the partner's clusters, so a new node could refuse a second
Leader of a task with a token of its own. That would end nothing. A cluster stays at format 7 only while a node runs 0.7.0, or its operator holds it there
to be able to go back. Such a node confirms any Leader, and a Leader tries until it is confirmed.

## Four faults that a tester found in those fixes

- **Waiting for every node stopped the uploads.** The Leader noted the asked edge as its end, but could not answer with a node down. Past the edge it
  refused uploads for good, and the new token did not work yet. It cannot go on taking them, since its answer is that it takes none past a known end.
  So it asks for a retry, and raises an alarm. It knows an unanswered edge by its tenure, whose end the Helper gives only after the answer. A first
  Leader therefore keeps a tenure too, as it leaves. (`dead-node-stops-uploads-at-a-hand-over`)
- **A Helper on old disks readmitted the earlier Leader.** One that named no move and no new restore was taken to have called the move off, which only
  0.7.0 does. An answered end now stays until the next hand-over. The first try kept every departure of a Leader that has a tenure. By reading, that
  locked out one which is handed the same edge again. (`old-disks-readmit-an-earlier-leader`)
- **A batch across a forgotten edge** was released, and closed the buckets that the new Leader was to regain: 150 of 150 uploads were rejected. The earlier
  Leader now fails it, as the Helper would have. To hold it, as it holds jobs, would let it go between the second hand-over's answer and the new
  Leader's claim. (`earlier-leaders-batch-closes-regained-buckets`)
- **A task with a `batch_size` regained nothing** once the earlier Leader had counted any report since the restore. Only reports dated from the edge
  on now stand in the way. The first try compared the batch's number with the edge, and the case failed as before. (`sized-backlog-is-not-regained`)
