# Signed epochs

**The problem.** A partner that remembers more of a cluster than it does shows that its disks are old copies. That concerns every
partner's results. But a partner can make such a memory up, and one request of 100 bytes had another tenant's results marked for good.

| Option | Why not |
|---|---|
| Let a partner's word count only for its own tasks | After a real rollback, partners that cannot tell would get short, unmarked totals until the operator acts. |
| Have the others wait for the operator | One tenant could stop all results. |
| Send a MAC beside each beat | A partner of 0.8.0 cannot read it, or give it back, and it is the partner that must keep it. |
| Sign only each leader's epoch | The usual copy is taken within an epoch, and differs only by its count of beats, which the partner could raise. |
| Put the MAC in the count of beats | That has 20 bits. Half of them would let one guess in a thousand through. |
| **An epoch for each step, with a signed ID** | Chosen. A partner of 0.8.0 keeps and repeats it like any other. |

**The ID** has one byte that counts the copies that have been proven, four that tell one leader's run from another's, and three of a MAC
over those, the epoch's place and the era. Three are enough because only a partner's first claim is judged: a wrong guess stops its
tasks and raises the alarm. The count keeps a partner from using a beat again that a real rollback has lost. A run's dropped epochs are
stored as one, so control does not grow by the minute.

**What a proof does.** It dates the copy at once, as when control finds a forgotten lane. So the other partners' marks end five minutes
later by themselves, where they used to last until the operator had dealt with every partner.

**Costs.** A testimony always has its 32 epochs, about 400 bytes. A partner of 0.8.0 records each step, even among many partners.

**What has no proof:** a beat from before the raise to format 9, one from the minute after a recovery, and a count of lanes. After a
recovery all results are marked anyway, and a partner's [first word after the raise](../bugs/recovery/rollback-at-an-upgrade-is-not-marked.md) needs none.
