# Cases that skip a day could not be set up on a busy machine

**Found by** a model, in two runs of CI at loads of 150 to 400 on 32 cores: "the watermark did not get there".

**Cause.** The nodes' clocks jump a minute every 50 ms. A node that waits that long for a core sees every timeout end, and commits no
step of the watermark. A wrong guess was a regression, but 0.6.0 did no better beside it.

**Change.** The cases that wait for the watermark run in a step of their own, with the same limits and checks. That is a quieter step, so
they no longer run under load.

**What did not work.** Skipping on until the watermark came let `dropped-report-expires-a-sized-batch` pass without its fix.
