# Any refusal gave up a sound batch
**Found by** a model that tried to break the comparison of a filling batch after a rollback, before its release.

**How it showed.** A Leader was recovered with nothing lost, and its Helper had revoked the token. A batch with 150 reports at both operators was given up.

**Cause.** Every 4xx to the comparison was taken to mean that the batches differ.

**Fix.** Only a refusal of the batch itself does: 410, `batchInvalid` or `batchOverlap`. After any other, the Leader asks again.

**Test.** The case of this name.
