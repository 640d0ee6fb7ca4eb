# Staying up through a second failure

A rebooted replica cannot prove that its disk is current, so it waits for every other member. With one node down, one
reboot therefore stops a triple, although two of its nodes run with sound disks.

## Replacing sooner

A silent node was replaced after ten minutes, whoever took its place. That wait suits a node of another triple, which
must then carry two. It does not suit a spare, which has nothing else to do: the only cost of a needless move is one
copy of the backlog, and the returning node becomes the spare. So a spare now steps in after 30 s.

The decision stays in the driver, which calls such a node lost only if a trial of the placement shows that a spare takes
its place. So no command changes. A second setting was rejected: an operator who has raised `replace_after_secs` to keep
data from moving would not know to raise it too. The short wait is a twentieth of the long one instead.

This does nothing for a cluster of three.

## A stuck cluster explains itself

The manual told the operator to compare two survivors by `applied` in `status`, to recover the higher one, and to empty
the other. That was wrong twice. A rebooted replica has applied only its checkpoint, and may not answer at all. And the
groups' leaders are spread, so each survivor is usually ahead in some groups. `recover` now asks the running survivor
for the end of each log, as a recovering replica would, and leaves the groups in which it is behind. Every committed
entry is on one of any two voters, so with two current disks nothing is lost.

A node that rebooted without control has no metadata, and cannot check an admin token. Keeping the tokens' hashes on
disk would let a revoked one work again from an old copy. So it tells any caller for whom it waits, by number alone.

## Noticing a loss among a thousand

Control's leader polls twelve members every three seconds, so among 1,000 a loss went unseen for up to 250 s, which
would swamp the spare's 30. Polling all of them would cost that node 1,000 connections, and every idle member a wake-up.
A member's two partners already miss its heartbeats within a second, so they now name it to control's voters, which costs
nothing until a node fails. That is only a hint to poll it next, so a partner that is itself cut off gets nobody replaced.
The round stays, for spares and for hints that are lost.

## What it comes to
Four Leader nodes ran on one machine. Control's leader was killed under load and left off. A minute later, processes were
killed and started again without their marks, as after a reboot. Each was tried once.

| Time until `/readyz` passes | 0.3.0 | Now |
|---|---|---|
| One other node reboots | not in 150 tries | 0.5 s |
| All three reboot | not in 150 tries | 1.3 s |

Without a spare both still wait for the lost node. Demoting a silent voter would end that, at the price of a group that
needs `recover` if one of the two then loses its disk. It changes a recovery rule, and has not been built.
