# Open: a second restore on slow clocks passes for an earlier one

- **Found by** a model, by reading. The case has since shown it.
- **How it shows.** A cluster is restored twice, the second time on clocks that show a time before the first. Jobs get 503, and both
  `job_refused` and `helper_clock` are raised. Reports wait, and none is lost unless they expire.
- **The way out.** Correct the clocks, and restore a third time.
- **Why it stays open.** The partner sees a restore with an earlier date than one that it knows. It sees just the same if the earlier of
  two restores runs again, and taking that for news would drop the sums of the cluster that is in use. The restored cluster cannot tell
  the two apart either, so letting it date itself anew would let the earlier restore take over. Waiting also protects it: its slow
  clocks have left buckets open that the first restore may have released, and the third closes them.
- **Test.** `tests/cases/restore/second-restore-on-slow-clocks-stalls`, expected to fail.
