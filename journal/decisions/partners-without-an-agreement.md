# Partners without an agreement, and shares of disks and connections

A Helper could limit, suspend and bill only a Leader that ran splitsum. One Helper's outage could fill a Leader's disks for
all its partners.

## Grouping tasks

| Option | For | Against |
|---|---|---|
| Move the tasks into one partner's record, as under an agreement | One link, token and list of keys | Janus has a token for each task, so both operators would have to change every task at once |
| **Leave each task its own record, and add an owner** | One operator does it alone, and no report waits | Each task is still asked for its status by itself |

So the two status exchanges stay. An agreement's needs a key that both operators hold for all their tasks, which neither
other software nor a peer of 0.5.0 has. Control's leader therefore still goes through the tasks without an agreement every second.

## Disks

A fixed share would waste the disks of a Leader whose other partners are well. A partner may instead hold three times the
room that is left, as for the memory of jobs. So one stuck partner stops at three quarters, and each further one leaves a
quarter of the rest. That left [too little for copying](copying-a-backlog.md).

The first design had each node go by its own disk. A spare, or a node with a larger disk, would then have gone on filling
the others. So each node asks the nodes of its lanes once a second, and goes by most of them. A node whose logs are short
answers without reading a lane. An upload pays one load of a flag.

## A Helper's connections and control's log

A connection that waits for a reply is never evicted, so a partner's requests under way are held to a quarter of the
port. Further ones get 503 at once, which leaves their connections idle and open to eviction. The commands that a partner's
status causes take one of its 256 places, so no more than that many of a node's are ahead of another partner's.

This added about 643 lines to the product, and deleted 147.
