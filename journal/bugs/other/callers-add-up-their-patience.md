# Callers of one `Client` added up their patience

Found by a model tester, working on the clients.

**How it showed.** With the Helper down, the last of 20 uploads with a patience of 3 s ended after many times that.

**Cause.** Each took its turn at the keys, and only then started its clock.

**Fix.** Patience counts from the call. A caller that has used it up waiting for another's fetch gets that fetch's error.

**Cost.** None.

**Test.** `callers_of_one_client_do_not_add_up_their_patience`.
