# A proxy can share a node's port unnoticed (open)

**Found by** a model tester, on release 0.8.0.

**How it showed.** HAProxy was started as a gateway at the address where a node of the same user still listened. It did not fail, and about two
thirds of the clients went past it.

**Cause.** The DAP port has several sockets with `SO_REUSEPORT`, so that bursts do not overflow one queue. Linux lets any socket of the same user
join them, and HAProxy sets that option by default.

**What was tried,** with four sockets and 40 clients on Linux 7.3:

| Attempt | A stranger's socket | Clients in each queue |
|---|---|---|
| Clear the option on all once they listen | Joins | 0, 0, 0, 40 |
| Clear it on the last | Joins | 0, 0, 0, 40 |
| Clear it on the first | Joins | 16, 6, 11, 7 |
| That, and then bind a plain socket to the same port of another address | Is refused | 10, 13, 11, 6 |

The last works, by what it does to the kernel's cache of the port's state. It was not kept. A node that listens on every address has no other
to bind, and which socket may lose the option depends on the order of the kernel's lists. The wrong one silently leaves a single queue, which
resets browsers under load.

**Way round.** Run the proxy as another user, or give HAProxy `noreuseport`.

**Test.** `proxy-shares-a-nodes-port-unnoticed`, which is expected to fail.
