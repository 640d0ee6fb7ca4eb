# One address of the Helper's that answered 4xx stopped the counting

**Found by** a model tester. The Leader had two addresses for its Helper, and one answered everything with 404, as an ingress
without the route does. A 413 did the same.

**How it showed.** The Leader sent test jobs and no real one, though the other address worked. Neither of two hours was released in
150 s, where each takes 2 s if that address answers 503. Nothing was lost or wrong.

**Cause.** `at_any_address`, in `aggregator/src/leader/peer/client.rs`, passed over an address only if it was unavailable. A refusal
ended the call, and the next call went to the other address. An attempt makes several calls, which must all succeed, so with two
addresses they fell into step and each attempt failed.

**Fix.** After a refusal the call goes on to the other addresses, and one that has refused what another might take is avoided for
30 s. A 400, 409 or 415 may be about the request, so it is not repeated at once, and its address is avoided only if the reply is not
DAP's own. An address that has just failed is not tried after a refusal, since a send that hangs would put the job in doubt.

**Two gaps in that fix.** A model tester found that the last refusal was the one acted on, so a broken address's 404 hid the 413 of the
one that worked, and large jobs stalled. The refusal that says most about the request is now kept. And `unrecognizedTask` has the status
400, though it may come from an address that leads to another Helper. It is now tried elsewhere too, which has no test of its own.

**Not taken.** Only avoiding each address that refuses. Other software refuses inquiries, so its sound address would be avoided too,
and the calls would fall into step again.

**Cost.** A request that every address refuses is sent up to three times, where it was sent once.

**Test.** The case `one-refusing-helper-address`, and `one_address_that_refuses_everything_holds_up_no_batch` and
`nor_does_it_hide_a_limit_on_size_at_the_other` in the simulator.
