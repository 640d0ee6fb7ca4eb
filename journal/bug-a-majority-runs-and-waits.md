# Open: a majority runs and waits

Listed by a model, from the limits of release 0.6.0.

**What remains.** A majority runs and waits: a reboot within 30 s of a death, a lone founder, a lost disk during a swap, links of over 450 ms.

**Outlook.** Each is safe. None may be fixed at the cost of a right answer.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
