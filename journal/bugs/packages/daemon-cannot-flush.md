# A Python program that daemonizes after a flush can never flush again, or the flush eats its own sockets' data

Found by a model tester, before 0.7.0. Its report:

**Kind:** hang, and loss of the host program's data. Plain use: flush at start, then fork and close inherited descriptors (PEP 3143).

**Promise:** CT5, CT10; "Call `flush` at start and on a timer"; `run`'s "Nothing outlives the call".

**How it showed:** every later `flush`, also of a new `Outbox`, raises `PermissionError` (or EBADF), and values only queue up. With `--sockets`, the flush works but **reads and discards a message waiting on one of the program's own connections**.

**Cause (descriptors seen in /proc/self/fd, the rest by reading):** crates/python/src/lib.rs:41 builds a Tokio runtime with I/O, and Tokio's signal driver is compiled in. That makes a process-wide socket pair at the first flush (descriptors 6 and 7 stay open), and each later runtime duplicates that *number*, polls it and drains it. `Collector` uses the same `run`. **Fix to try:** build the wheel without Tokio's `signal` and `process` features, and test that no descriptor outlives a call.

**How often:** 2 of 2 in each form. **Ruled out:** `--control` (no flush before the fork) passes in both forms. The library is CI's ci/wheel/release/libsplitsum_python.so.

**Fix.** As suggested: only the server and the commands turn on those features, so the wheel has no signal driver. It costs
nothing. **Test.** The tester's case, in both forms.
