# Open: some slow nodes are never called sick

**Found by** the model that wrote [the rule](../../decisions/health-by-progress.md).

**How it showed.** In a test of the rule alone, one node's links take 6 s for 8 MB, and the others' 0.1 s. After ten minutes
nobody is sick, so that node would keep its groups. It has not been shown on real processes.

**Cause.** A probe is allowed 200 ms for each 256 KB before it, and nodes are compared only once one is late.

**Fix.** None has been coded, for lack of time. An earlier, stricter rule changed leaders 49 times on equal links, so a new one
needs runs under load. Only speed depends on the verdict.

**Test.** `a_node_whose_links_are_sixty_times_slower_under_the_same_load_is_sick`, expected to fail.
