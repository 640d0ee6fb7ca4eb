# A node aborted as it stopped

**Found by** a model tester, working on the front door. When the drain ran out and standard error was blocked, the process
ended with an abort.

**Cause.** The serving threads outlived the runtime, and panicked at their next timer.

**Fix.** When the drain runs out they are told to stop, and the node waits for them. It costs nothing.

**Test.** `tests/cases/abort-at-stop`. The fault is a race. Release 0.4.0 aborted in 12 of 24 rounds, and so failed
all of six runs of four rounds. The case now has eight. It stops the node with SIGINT, since after SIGTERM the drain lasts 35 s.

It is still a weak pin for this release. A build with only this fix taken out passed all 22 rounds, also with uploads that ended
just after the drain. Why was not found.
