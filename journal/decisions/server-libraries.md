# Libraries for the verification pool and the admin router

**Problem.** Two parts of the server look like plumbing that a library should do. Verification runs on the blocking threads of an otherwise idle
Tokio runtime, and the admin endpoint routes its calls with a `match`. A library was to replace either only if it was simpler and no slower.

## The pool
A scratch program gave each pool, limited to 8 threads, 1,000 empty jobs a millisecond apart, and waited for each. It ran three times on a 32-core
virtual machine with a load average near 100, so compare only along a column. The times include the sender's.

| Pool | Threads before the first job | Threads afterwards | CPU a job |
|---|--:|--:|--:|
| **Tokio 1.55's blocking threads** | 0 | 1 | 49 to 70 µs |
| `rayon-core` 1.13 | 8 | 8 | 177 to 245 µs |

`rayon` starts every thread at once and keeps it, and a thread that runs out of work searches for more before it sleeps. That suits work that is
split and stolen. A node's jobs are independent and far apart, and a thousand nodes may share one machine, so Tokio's threads stay.

## The router
`axum` was not built. The endpoint authenticates before it routes, so that a caller without a token cannot tell which calls exist. It has three
kinds of token, and every failure is the same JSON. With `axum` that takes a middleware, an extractor and two fallbacks, and each call still needs
the one line that it has in the `match`.
