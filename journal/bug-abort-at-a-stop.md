# A node aborted as it stopped

**Found by** a model tester, working on the front door. When the drain ran out and standard error was blocked, the process
ended with an abort.

**Cause.** The serving threads outlived the runtime, and panicked at their next timer.

**Fix.** When the drain runs out they are told to stop, and the node waits for them. It costs nothing.

**Test.** `tests/cases/abort-at-stop`. It is a weak test: the fault is a race, and release 0.4.0 passed it in my one run,
having failed in the tester's. Its clients are also now refused before the drain runs out.
