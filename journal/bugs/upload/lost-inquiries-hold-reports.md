# Open: reports wait while every inquiry is lost

Found by a model, which put back what a loosened test had once demanded.

**How it showed.** In the simulator, a splitsum Helper is declared to be other software, behind a proxy that answers every
inquiry with 502. Reports were still pending after 900 s. The test had been changed to mend the proxy after a minute. It has
not been tried on real processes.

**Cause.** From the change's description: since tasks begin by agreement, the Leader waits to be told, and an inquiry
carries that exchange.

**Fix.** None was built. An inquiry that fails at its own path is already sent again as a job, so the proxy must pick inquiries
out by their bodies while it passes tests. Going on without an answer would treat a Helper that has proved to be splitsum as other
software: its jobs could never be cancelled, and a restore or a move would go unheard. That trades a right answer for a wait which
loses nothing, and which ends when the proxy is mended.

**Test.** `reports_count_though_every_inquiry_is_lost`, expected to fail.
