# A job that has been sent changes only on proof

## The problem

If the Leader splits a job that the Helper has counted, the halves are called replays and the batch never matches. With other
software, 0.5.0 believed a refusal after half a minute, and a faulty reply after three minutes. The case
`foreign-refusal-splits-counted-job` has a proxy pass jobs on and refuse them for 50 s. 0.5.0 then counts 1 of 41 reports, and its
Helper all 41. A model's review also found that these decisions were mixed with their I/O, and had no test of their own.

## The options

| Option | Outcome |
|---|---|
| Longer timers | Any timer loses the batch to a fault that outlasts it. |
| Under DAP-18, send a part of the job, and look for replays | If there are none, that part has counted, and the whole may still arrive. The lane would have to keep a job beside its parts. Not built. |
| Wait, and have the operator bisect with `task split` | A job of 8,000 reports takes 13 rounds by hand. It has no way out for the last report, and is the wrong remedy for a faulty reply. |
| **Wait, and have the operator waive the proof once** | Chosen. `task settle` marks the job, its halves inherit the mark, and the Leader bisects. The mark is a value of `Job::encoding`, so no layout changes. |

`delivery/policy.rs` decides, and `delivery.rs` makes the requests. The review asked for `on(event, now)`, but no decision
was left that needs the time. The two kinds of Helper share the states that check a size, send and test, and each has an enum
for those that get its proof.

`delivery/model.rs` explores every order of lost, late and repeated requests, false refusals and stopped attempts, for 64 sets of
facts about a job, in under 0.1 s. It catches four planted flaws. It does not cover the code that sorts replies into events, nor two
attempts that run at once. Only the simulator does.

## What else changed

- A refusal no longer takes a send out of doubt. Only a request that never left does.
- A fence counts only if a third body is then refused. A Helper that took any body for an ID would otherwise seem to give proof.
  A fence that is called invalid used to count, and no longer does.
- Witness jobs are gone, so a refused report of a quiet task waits for another job, or for `task settle`.
- A lone report is still refused eight times before it is given up. That count proves nothing, and the sums do not rest on it.
  Without it, one bad moment of a proxy's would cost a valid report.
- A job that has failed eight times makes way if a test job passes, whatever its status. Before, only a 500 did, with no test.
  An outage of two minutes with 500s now opens one job in a lane, where the test allowed six. One with 503s that tests pass through may
  now open six, where it opened one.

## The cost

A report that makes other software refuse whole jobs under DAP-18 needs an operator, and so does a job with a crafted report.

The review expected the code to shrink, and it did not. 643 product lines were deleted and 744 added, with the new command and without the
model's 250. The timers went, but naming each event and action takes about 150 lines.

## Finer points, as of format 6

| Subject | Choice |
|---|---|
| A report that is refused alone | If a sealed batch waits for it and the task has no other job, the Leader sends a job of one report with a broken proof, not marked as a test. It gives the report up only if the Helper rejects that one for its proof. |
| Before a split under DAP-09 | A Helper of other software is sent one junk report under the job's ID. If it answers 409, it has the job, which then stays as it is. |
| Digests | The Leader's requests carry `Content-Digest` (RFC 9530), and the Helper refuses a body that contradicts its `sha-256`. |
