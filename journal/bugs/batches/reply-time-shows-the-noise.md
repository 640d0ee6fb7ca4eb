# The time of a reply depended on its noise

**Found by.** A model that read release 0.6.0.

**How it showed.** By reading only. `prio`'s sampler loops once more for each multiple of the scale in a sample, and a
Leader can time the Helper's reply.

**Fix.** A noisy share is held until a whole number of steps after its drawing began. A step is 20 ms, and 20 µs for
each entry.

**Not chosen.** A sampler with a constant time. It would give other noise, and so a second sample of any batch that two
releases both answer.

**Cost.** Each operator takes up to a step longer over a noisy batch, which is 2 s for 100,000 entries.

**What is left.** A draw that outlasts a step shows that much. The load on a core still depends on the noise.

**Test.** `a_quick_draw_and_a_slow_one_are_released_equally_late`, which tests the wait alone.
