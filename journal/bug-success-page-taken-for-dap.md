# A proxy's notice was taken for a successful upload

Found by a model tester, working on the clients.

**How it showed.** Behind a proxy that answered 200 with a JSON notice, `upload` said that 50 of 50 reports were accepted,
and none was stored. A follower exited on the same page.

**Cause.** The client listed what a page looks like (`text/*`), and believed everything else. It likewise took any
`application/problem+json`, which gateways also write, for a final refusal.

**Fix.** It now lists what DAP looks like. An upload succeeds on an empty 200 or 201 (or 204 under DAP-18), or on a list of
refusals that names only reports of that request. A refusal is final only with one of DAP's types or a task's ID. A key list
or result that does not decode is an outage unless it is labelled as DAP's, and a withdrawal needs an empty reply.

**What did not work, or was turned down.** An empty 200 from a proxy cannot be told from the Leader's: DAP defines success as
just that. A header of our own would not be sent by other Leaders or by 0.4.0, and proxies strip headers.

**Cost.** A foreign server's refusal that has neither a DAP type nor a task's ID is retried until patience ends.

**Test.** `no_reply_but_dap_s_own_accepts_or_refuses_a_report` and `a_successful_page_of_any_type_is_an_outage`, in the
client's `api` tests.
