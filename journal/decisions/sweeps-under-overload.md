# Sweeps under overload

**Problem.** [Saturated with 800 slices of pings](../measurements/where-the-time-goes.md), 15 nodes stored 83,000 a second and summed 44,000, on cores that
were mostly idle. Before slices went through sweeps they had summed 70,000. At twice their capacity, 3 + 3 nodes filled their disks and took 70% of it.

## Causes

| Found | Changed | By itself, in the simulator |
|---|---|---|
| A lane's rate is its memory for jobs divided by a job's life, which grows under load. Sweeps began a reading only while they held at most a third of that memory. | A lone partner's sweeps take all of it while no task has jobs of its own. Such a task's small jobs may then take any that is free. | Of 21 MB they hold 20.7, against 8.3. |
| A sweep that found no room for 2 s gave up the rest of its span. The next span was then read whole for as few jobs, and the log was freed of neither. | It waits up to 30 s for a lone partner, which holds up no other. | With jobs of 6 s, a span is read under twice, against 3.3 times. |
| The busiest slice, with a seventh of the reports, had jobs of its own. Those read every entry once more, and would keep sweeps to their old share. | A task of pings is busy from 8,192 reports in a span, and not 2,048. | Not measured alone |
| A lane asked what collectors wait for only between sweeps, at the end of the log. A lane that finishes its spans is never there while it is behind. | It also asks each second during a sweep. | Without this, the second change kept an awaited report waiting for over 15 s. |

## Figures

**No figure here is from alternating runs on a quiet machine.** Every total that was collected was exact.

On 15 + 6 machines of 8 Zen 3 cores, once each. The second build had the first three changes, without the rule for small jobs. The fleets were at
95% of their CPU, so the rate of uploads is partly their limit. Both builds [read parts](reading-parts.md).

| Pings a second | Stored | Summed | The backlog |
|---|--:|--:|---|
| Before | 56,000 | 47,000 | Grew to 690,000, and took over 20 s to drain |
| After | 58,000 | 61,000 | Shrank under load, and was gone 6 s after it |

On 3 + 3 nodes of one very busy machine, with `jobs_memory_mb` at 16 so that 2,200 pings a second are too many. The builds of a column ran side by side.

| Best 10 s of the drain, pings a second, and the Leader's µs a ping | At a load of 170 | At 100 |
|---|--:|--:|
| Before reading parts | 1,050 and 835 | |
| Reading parts, and finishing each span | 1,210 and 678 | 1,880 and 427 |
| Also all memory, and the busiest slice | 1,770 and 555 | 2,200 and 366 |

## What was not chosen, and what failed

| Option | Why not |
|---|---|
| Slow single uploads to the pace of summing, as [bulk ones are](overload.md) | Browsers do not retry, so it would lose reports for which the disks have room. |
| Charge a job less once it is prepared | By arithmetic a ping still holds 11 of its 18.6 KB then, and that is only half of its life. |
| A larger default for `jobs_memory_mb` | Sweeps would still have left up to two thirds of it unused. |

The first guess was that reading spans six times bound the rate. Reading parts did not close the gap: the first row of the 15 nodes has it.

One machine could not repeat the overload itself. A ping costs the fleet more than the Leader, and the machine had four times as much work as cores, so the
fleet starved first. A longer tick, meant to lengthen jobs' lives, made `local up` lower the nodes' priority, and they then summed almost nothing.

## What remains

- At [nearly twice the capacity for five minutes](../measurements/full-size.md#overload), 3 + 3 nodes then stored 91 to 97% of it, and a collection took 11 s.
  But summing trailed by up to 2,700 a second, so **a longer overload would still fill the disks.**
- With several partners, sweeps keep both old limits, so that a slow one holds up no other.
- While any task has jobs of its own, sweeps keep the old share of memory.
- Little is summed in the first 9 s of a cold load.
