# A fork with its parent's ID counted its values again

**Found by** a model tester, in release 0.8.0.

**How it showed.** Three workers in PID namespaces of their own made 403 of 103.

**Cause.** A fork was told by the process's ID alone.

**Fix.** A handler of `pthread_atfork` counts forks too. The list of flushes under way, whose mutex a fork could inherit locked, is now each process's own.

**Test.** The case of this name.
