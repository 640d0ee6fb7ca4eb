# A refused job waited for an operator if its Helper had been taken for other software

**Found by** the simulator: seed 1201 of `story_of_a_hidden_clock` ended with reports still pending. CI's range never gives that story this seed.

**Wrong guess.** The story's wrong clock was blamed. It had no part. To hide that clock, the story declares that the Helper runs other software.

**Cause.** A job was sent, and only then did the Helper prove to run splitsum. One of the job's reports makes the Helper refuse it. The job could now
have neither proof that it never counts: a splitsum Helper gets no fence, and a cancellation was proof only for a job whose sends had all gone to a
Helper that was known as splitsum. So it waited for `task settle`, as its alarm said. A move of the Helper's role from other software can do the same.

**Fix.** That caution is for releases up to 0.4.0, which kept no trace of a send. Every later one keeps it, whatever the Leader takes it for, and this
release has no partner before 0.7.0. So each new job is gated. A send that went to another server is in none of this Helper's sums.

| Also weighed | Why not |
|---|---|
| Have the story's operator run `task settle` | It would pass the seed, and leave the wait. |
| Delete the distinction | A job that an earlier release left open may have counted at a Helper of 0.4.0. Those keep the old rule. |

**Tests.** `a_refused_job_from_before_the_helper_was_known_to_vouch_needs_no_operator`, and that seed.
