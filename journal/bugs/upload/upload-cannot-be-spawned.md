# `Client::upload` did not compile in `tokio::spawn`

Found by a model tester, working on the clients.

**How it showed.** The compiler could not show that its future is `Send`.

**Cause.** It went through an async closure that borrows its argument.

**Fix.** The shared step takes a plain closure over places in the list.

**Cost.** None.

**Test.** `callers_of_one_client_do_not_add_up_their_patience`, which spawns uploads.
