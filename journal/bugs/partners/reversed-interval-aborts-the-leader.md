# A Helper's reversed interval aborted the Leader's nodes

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** A Helper answered a comparison with a released batch that ended before it started. Two of three nodes aborted, and
  again after a restart.
- **Cause.** `Interval` was decoded unchecked, and a lane looked the range up in a sorted map.
- **Fix.** No such interval can be decoded. Three stored fields keep their edges in any order: the hash that stands for a selected
  batch's query, and two that hold what a Helper told 0.8.0. None is looked up.
- **Test.** `an_interval_that_ends_before_it_starts_cannot_be_decoded`, and the simulator's `forgery`.
