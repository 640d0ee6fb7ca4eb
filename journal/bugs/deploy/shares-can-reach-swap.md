# Open: keys and shares can reach swap

**Found by** a model that read the threat model of release 0.6.0.

**The problem.** A node's memory holds keys and decrypted shares, and the kernel may write it to a swap device.

**One call to lock it was tried,** in a small C program: `mlockall` of present and future pages, as they are touched.

| Run | What followed |
|---|---|
| A user with the usual limit of 8 MB | The call succeeds while the process is small. Its next mapping of 16 MB then fails, which would abort a node. |
| Root, whom no limit binds | Mappings succeed, but `madvise(MADV_DONTNEED)` fails with `EINVAL`. That is how the allocator gives memory back, so a node would stay at its peak for good. |

So the call is safe only where the operator has raised a limit, and whoever does that can turn swap off for the node instead, at no cost.
Locking only the pages with secrets would miss their copies on stacks, in libraries and in freed memory.

**What was done.** The systemd unit has `MemorySwapMax=0`, and the manual's `docker run` now forbids swap too. A Kubernetes manifest can do so only by a hard limit on memory equal
to its request, which would kill a node under a load that it can bear. That was left to the machine's own setting.

**Test.** `tests/cases/deploy/shares-can-reach-swap`, expected to fail. It looks at what a node has locked, and causes no swapping.
