# A proxy's success was taken for the Leader's

Found by a model tester, working on the clients.

**How it showed.** Behind a proxy that answered 200 with a JSON notice, or with nothing, `upload` said that 50 of 50 reports
were accepted, and none was stored. A follower exited on the same page.

**Cause.** The client listed what a page looks like (`text/*`), and believed everything else. It likewise took any
`application/problem+json`, which gateways also write, for a final refusal. And DAP's own success is an empty reply.

**Fix.** It now lists what DAP looks like. An upload succeeds on an empty 200 or 201 (or 204 under DAP-18), or on a list of
refusals that names only reports of that request. A refusal is final only with one of DAP's types or a task's ID. A key list
or result that does not decode is an outage unless it is labelled as DAP's, and a withdrawal needs an empty reply.

A splitsum Leader's empty success also has a receipt: a `Content-Type` that names the upload. From format 5, when no older
node is left, its reply with keys promises one. The client keeps that promise with the key, and while it holds calls a success
without the receipt `unknown`. A client that only sends stored reports fetches the key when it first meets such a success.

**What was turned down.** A receipt in a header of our own would stop uploads behind a proxy that strips headers from them but
not from the keys. A constant receipt would pass from a cache. Fetching the keys again, to see whether the promise still holds,
would let a maintenance server's copy of the keys undo it. A promise in `Cache-Control` would pass more proxies, but other
clients parse that.

**What is left, and why.** With a Leader of other software or at format 4, the true reply and the proxy's are the same bytes, and DAP has no request
that asks whether a report is stored. So no fix is possible there: a client that doubted the one would never have an upload accepted.
A client also knows no better if a proxy strips `splitsum-receipts` from the keys, or for up to a day after the upgrade. Other
clients, and `fleet`, do not look for a receipt. A relayed reply needs none, since the gateway encrypts it.

**Cost.** About 60 bytes and three allocations for each reply, whose time was not measured. If other software takes over a
Leader's URL and keys, uploads are stored but `unknown` for up to a day. A foreign server's refusal that has neither a DAP type
nor a task's ID is retried until patience ends. A test's stand-in that keeps uploads, and passes the keys on, must give a receipt.

**Tests.** The case `empty-success`, and `a_proxy_s_empty_success_accepts_no_report`,
`no_reply_but_dap_s_own_accepts_or_refuses_a_report` and `a_successful_page_of_any_type_is_an_outage` in the client's `api` tests.
`nor_does_it_before_a_leader_that_promises_no_receipts` is expected to fail.
