# A result that took over 15 s to download never arrived

**Found by** a model tester, on 0.6.0, with 3.2 MB over 1.2 Mbit/s.

**Cause.** One fixed timeout covered the whole exchange, and each retry started again from nothing.

**Fix.** In the shared HTTP client, each 16 KiB of a response add a second. So the Leader gets a long share in the same way.

**Cost.** A server that stalls in a long response is given up later, by a second for each 16 KiB that it had sent.

**Test.** `tests/cases/collect/long-result-on-a-slow-link`.
