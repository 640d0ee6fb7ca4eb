# A node aborted as it stopped

**Found by** a model tester, working on the front door. When the drain ran out and standard error was blocked, the process
ended with an abort.

**Cause.** The serving threads outlived the runtime, and panicked at their next timer.

**Fix.** When the drain runs out they are told to stop, and the node waits for them. It costs nothing.

**Test.** `tests/cases/commands/abort-at-stop`, with SIGINT, and with SIGTERM twice. The abort is a race, which 0.4.0 lost in 12 of 24 rounds.
So the case also looks for its cause: a serving thread that is still there once the runtime's threads have gone.

**What did not work.** At first the case only flooded the node and read its exit code, and a build without the fix passed all 22 rounds.
By reading, this release turns such a flood away before the drain runs out. The case now adds a slow upload, and demands that the drain
does run out. Without the fix, serving threads then outlived the runtime by a second in 16 of 16 rounds, though none aborted. After
a single SIGTERM the drain lasts 35 s, and no test makes that one run out.
