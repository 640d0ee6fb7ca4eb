# A follower waited for good at a batch that its Leader had forgotten

**Found by** a model tester. It was a known issue of 0.8.0.

**Cause.** The Leader learnt the batch's edges from the Helper, and told nobody.

**Fix.** A poll that meets such a refusal asks the Helper for the edges, and gives them as the obstacle `collected`.

**Test.** The case of this name.
