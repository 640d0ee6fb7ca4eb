# A power cut while groups were founded cost two minutes

**Found by** a model, as a lead.

**How it showed.** All three nodes of a new cluster lost power just after control had grown. They came back, and the cluster stayed unready for two minutes. A new
triple's lanes did the same in a cluster that otherwise served.

**Cause.** A founder that reboots while it is its group's only voter never resumes. Control scraps such a group for a new one, but went only by a timer of 120 s.

**Fix.** From format 5, a founder that has taken an order and has no working replica gives the order back (`ReturnOrder`), unless the group is up without it. That only makes
the order overdue, so the rule for scrapping is the same. It also covers an order whose reply was lost, and a founder whose disk is empty.

**A fault in the fix,** found by its author. A founder that failed every time, as on a full disk, gave back each new order too, and used up an ID every few seconds. An order that the
running process has tried is now left to the timer. Test: `a_founder_gives_its_order_back_after_a_restart_but_not_each_time_that_it_fails`, in the simulator.

**What remains.** Control itself cannot be scrapped, so a power cut before it has three voters [needs `recover`](../replication/rebooted-voter-waits-for-a-silent-one.md).

**Cost.** None.

**Tests.** The case `power-cut-while-founding`, which failed 3 runs of 3 before, and was healthy in 8 s after. And `a_group_whose_order_is_returned_is_scrapped_at_once_unless_it_serves`.
