# A job that had just expired overfilled a batch

**Found by** CI, in seed 32 of the simulator's story of options. A model traced it.

**How it showed.** The Helper had four reports in a batch of three. The Leader had three, all fresh, so they gave no result.

**Cause.** A lane drops an expired job even if the Helper has counted it. Control guards against that by ending the batch
when an expiry finds the job's places held. Here the job took its place just after control's expiry, on a node that had not
heard of it. It was sent and counted, the lane dropped it, and its place was given back before the next expiry.

**Fix.** Once a job has its places, its node reads control's metadata afresh, and does not send a job whose latest report has
expired. Any later expiry finds the places held. This needs no new format.

**Wrong guesses.** The checker was suspected, and was right.

**Cost.** One more read of control for each attempt that gets places.

**Test.** `a_job_that_expires_just_before_it_takes_its_places_overfills_no_batch`. The seed is back in its range, but other
changes have since moved its draws.
