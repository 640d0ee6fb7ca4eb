# One address of the Helper's that answers 4xx stops the counting (open)

**Found by** a model tester. The Leader had two addresses for its Helper, and one answered everything with 404, as an ingress
without the route does. A 413 did the same.

**How it shows.** The Leader sends test jobs and no real one, though the other address works. Neither of two hours was released in
150 s, where each takes 2 s if that address answers 503. Other traffic or a third address can shorten the wait. Nothing is lost or
wrong. It is worse than in 0.4.0, which took 54 and 23 s in one run.

**Cause** (from reading the code, and the proxies' counts). `at_any_address`, in `aggregator/src/leader/peer/client.rs`, passes over
an address only if it is unavailable. A refusal ends the call, and the next call goes to the other address. An attempt makes several
calls, which must all succeed, so with two addresses they fall into step and each attempt fails.

**No fix was tried.** The tester suggests trying the other addresses after a refusal with no receipt, and passing over the address if
one of them answers. Mend that address, or run `task link` without it.

**Test.** The case `one-refusing-helper-address`, which is expected to fail. Its control passes.
