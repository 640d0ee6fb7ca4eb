# The test of the charts failed when the axis grew

**Seen.** In CI, "a rebooted node leaves a gap in the charts, and lowers nothing that was drawn" found the peak of uploads at
58.45 pixels from the top, where it had been at 36.06. The two heights are as 4 to 5.

**Cause.** The test was wrong. It restarts the Helper along with the node, and the backlog is then summed at a rate above the
uploads'. If that sample came before the test looked, the axis had grown, from 800 to 1,000. Looking for eight refreshes more showed
it every time that was tried (once): the line moved from 19 to 62 pixels, and its value stayed at 920.78 a second.

**Fix.** The test reads the peak off the axis, and demands the same value to within 0.01 a second.
