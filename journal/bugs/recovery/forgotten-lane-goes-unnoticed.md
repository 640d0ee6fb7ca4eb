# A lane that control had forgotten was missing from totals, unmarked

- **Found by** a model, by reading.
- **How it showed.** In the simulator, control's disks went back to before a triple had lanes, and one of its nodes stayed away. A
  batch was then released without those lanes' reports.
- **Cause.** The members were asked for their groups only before a new lane was made.
- **Fix.** Each new leader of control asks them, until too few are silent to hide a lane. In a node's first 30 s, batches wait for
  that.
- **Left.** After those 30 s, a lane whose nodes are all down is missed until one is back. Waiting longer would stop all results
  whenever a zone of three nodes is lost.
- **Test.** `a_forgotten_lane_is_noticed_before_any_release_although_no_new_one_is_made`.
