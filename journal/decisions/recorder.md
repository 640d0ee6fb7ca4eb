# The Recorder

## The problem

A ping holds a day's values, and an outbox takes only finished reports. So an app kept its own running values, and called `record`.
Killed between that and clearing them, it counted the day twice. A week offline put seven pings of one install in one batch, which
weakens the minimum and epsilon. An upgrade stranded the old version's queue, since queues are filed by task ID.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where values live | An attachment of the outbox's `Queue`, so that one change of the store moves a period into the queue. Both stores, the flush and the reserve serve unchanged. | A second file, which needs a fixed report ID to be safe. `Queue::repair` gives twins new IDs. |
| How many stores | One for each ping's name, with at most one item. | One for each task, which cannot hold "one ping a bucket" across slices atomically. |
| Saving | [A page of its own](recorder-saves.md) replaces the first design. | |
| A fork | It starts with empty memory, found without a lock. | A mutex around the process's ID, which another thread may hold during the fork. |
| The time of sending | New for each ping. | One phase for each install, which would link its pings. A [part-time app](../bugs/packages/part-time-app-skips-half-its-buckets.md) now sends as it returns. |
| A clock | Only a date that the Leader has accepted bounds later ones. The due time is drawn again if it is too far ahead. | Bounding by the time of queueing: one start in 2099 would silence the install for good. |
| An earlier task that is gone | Its ping goes to the back of the line, at once or, if it has left, after 3 buckets and with its ID and date. It is given up after failing in 30 buckets. | Waiting: the outbox never gives up on an unknown task, so the new version would never send. |

## A ping that is cut off

An earlier build lost a period in silence if its upload was cut off and its bucket was then collected. The loss cannot be avoided: the
Leader may have counted it, no longer knows the ID, and would count it again under another date. So the change that removes the ping
also stores the loss, and only a save after the tick that has told of it clears that.

Wrong guess: telling of a loss in place of sending. An app that ticks once and is never ended cleanly would then tell for ever, and
never send. A tick now sends first.

## Headers

An app's header goes only with uploads. With a relay it goes on the outer request. Inside, a maker's token would tell the Leader who sends.

The kept file of an earlier period may name another Leader, which at first got today's headers. It now gets none. A store for each Leader
would also do, but an operator's new URL would then undo every opt-out.

If the earlier Leader's gateway demands a header, that period is therefore lost, and reported. Storing the headers would put secrets on the disk, which have
often expired by then. Giving the period to the new Leader would mix two products' values if their pings only share a name, or if an app sends to both during a move.
Neither was built. Only the app knows whether two pings of one name are versions, and it says so by their folders. A page had no folder, and now has that option.

## Damage, and who hears of a loss

Two copies side by side shared a sector, and a state that could not be read was taken for a new install's: on, with no loss. The copies
now lie in different blocks, and an unreadable state is off, and a loss. Silencing an install is the lesser harm.

Every process of a folder was told of each loss. Storing "told" first would let a kill hide one, and a lease needs a clock. So the process
that meets a loss tells it, and so does one that starts before that is stored.
