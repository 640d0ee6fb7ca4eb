# A follower exited if its token was replaced before its first poll

Found by a model tester, working on the clients.

**How it showed.** It was waiting for a bucket to end while the token and its file changed, and then exited with 401.

**Cause.** It read the file again only after the Leader had once taken its token.

**Fix.** It does so once it has waited at all. Only a refusal of a request made at the very start is taken for a mistake.

**Cost.** A follower with a wrong token that first waits for a bucket goes on saying so, and does not exit.

**Test.** `a_follower_reads_a_token_that_was_replaced_before_its_first_request`.
