# Noise in each operator's share

**The problem.** A model tester read one real report among made-up ones of its own. Against a Janus Helper that adds noise,
`collect` called the total impossible, since a negative total wraps around in the field.

**Options.**

| Option | Verdict |
|---|---|
| Authenticate clients | DAP's uploads are anonymous, and a Leader could still make reports up. |
| Noise in the clients | It grows with the square root of the count, where an operator's stays the same. |
| Half of the noise at each operator | A Leader that collects subtracts its half, and the rest is too little. |
| A full dose at each, from `prio`'s sampler | Chosen. It costs a factor of 1.4 in deviation, and is what Janus does. |

**Fresh or derived noise.** Control stores a batch's first result, so fresh noise would do until control is recovered or restored. A second
release of the same sum would then be a second sample. So the noise is a keyed function of the batch, under the cluster's own secret.

**A wrong first design** hashed only the task, the count, the checksum and the share. On paper, that lets a Leader test a guess at a
measurement. The guess gives it the Helper's share. It then fills another bucket with its own reports, until they have that share, count and checksum.
The checksum is linear, and a share of a count has only 64 bits. The Helper's two noisy shares are equal if the guess was right. We did not build the attack.
The hash now also has the span of the buckets that hold the reports. The collector's interval would not do, since adding an empty bucket changes it.

**Measured.** In the simulator a collector pads 40 batches, each with one real report among 48 counters. Without noise it reads all 40. At epsilon 0.5
it stays within the test's bound of 10, also when the Leader adds no noise; theory allows 1.4 on average. Over 10,000 batches of each type, the distribution
function is within 0.025 of Laplace's, and that test rejects a scale of 0.7 or 1.4 times the right one.

**Totals** became `i128` in the library. Rounding them up to zero would have kept the type, but would bias any sum of them without a word.
A total is still refused if it is more than 100 scales outside the possible range, so a wrong share is found as before.

**An older Helper** skips members of a task that it does not know. Three things stop it from taking a task and adding no noise: the offer's format
number, the bound ID, and the comparison of parameters, in which an option that is not described counts as not set.

**Lines.** The noise, the other options and the work for Janus 0.9 add about 890 lines of product code, and delete about 210.
