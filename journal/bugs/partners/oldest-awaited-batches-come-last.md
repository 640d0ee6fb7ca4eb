# After an outage, the oldest awaited batches came last

Seen twice by a model tester, with a dozen tasks on a link of twice their traffic. A model then reproduced it in the simulator.

**How it showed.** After three minutes of outage, the second of six buckets came after 195 s, and the third after 139 s. In order, they need about 40 and 70 s.

**Causes.**
- The scheduler finishes one block of the log at a time, and kept sealed and merely asked reports of it apart. A batch is sealed as soon as some of it
  counts. So each bucket lost its turn after its first job, to the later ones. A block has 48 MB, which on a narrow link is the whole backlog.
- Open jobs, which hold the oldest reports of all, belong to no block, and so waited until its end.
- Awaited jobs that passed a full window did so in the order of their tasks.

**Fix.** All awaited reports of a block have one turn, in the order of the log. Awaited open jobs go ahead of a block's, unless the Helper has refused them.
Jobs pass a full window oldest first.

**Cost.** Within one block, a sealed batch no longer goes ahead of an older one that is only asked for.

**Test.** `after_an_outage_the_oldest_of_the_awaited_batches_come_first`.
