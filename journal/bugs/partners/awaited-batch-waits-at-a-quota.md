# At a quota, an awaited batch waits among the backlog

Found by a model tester, on real processes. **It is open,** and is only a delay.

**How it showed.** Under `--max-rate 40`, 14,000 pings waited in 70 slices. Three batches of 200 had not come after 150 s, while 6,200 other reports counted.
With 60 slices, and so single jobs, it was the same.

**Cause.** The backlog is already in jobs, which ask again at the quota by their size or their back-off. A rank only orders the Helper's window, which is empty.

**An idea for the fix,** which has not been tried. Keep a time in the window until which only awaited jobs ask again, in bundles of their own, for two turns of three.

**Test.** None. Of three stories in the simulator two passed, and the third took 223 s against a limit of 220, which is too close to expect a failure.
